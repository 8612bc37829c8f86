# One scheduler for an uplink, and grants for a downlink

**The problem.** Parcels had a pacer of their own, at the conductor's estimate, and took turns with the rounds' pacer. Each sender took up to 70% of a downlink.
A line that was believed slow was dealt little, and only rare probe parcels could show more. [The new step](530-the-new-step.md) deals by rates, so that matters more.

## The design

- **Parcels are one more flow of `pacing.Sender`.** So they share its budget, which [it steers by its own queue](59-steering-an-uplink.md): a backlog of parcels probes the uplink, and a collapse shows in the peer's rate within 3 s. On a slow line they drip, as chunks do.
- **A receiver grants rates**, ten times a second, in the notes that neighbours exchange anyway. It divides the conductor's pace for its downlink, less what rounds and fetches take. That pace includes the estimator's trials, so downlinks are probed too.
  A sender keeps 70% of what it has used. The rest goes to those that use their grants, and first to the older step.
- A path with a known limit caps its grant.

Fixed shares by the deal's cells were not built. They need no messages, but a pair with ten cells would take 800 ms for each, and a share is idle while only the other direction flows.

## Measurements

The swarm is `real-job-32` at half its sizes and rates, with uncoded bytes in place of both coders, packets of 4,000 bytes, and the best known placement. Its links need about 7.2 s a step.
A figure is the mean of four steps of one run. Five runs shared a machine of 32 cores, which they kept three quarters busy, so **differences under 0.5 s mean nothing**. The code is `4779554b`.

| | Step, s | Sent again | The slowest round, s |
| --- | --- | --- | --- |
| Two pacers, once, on a loaded machine | 10.9 | 3.5% | 4.1 |
| One scheduler, the round first | 10.5, 10.8; 9.9, 9.9 and 10.6 on the loaded machine | 2.7% | 3.1 |
| No grants, but each sender within the downlink | 10.6, 10.0 | 3.7% | 3.4 |
| Grants overbooked 2.5 times in place of 1.7 | 10.9, 10.5 | 2.9% | 3.1 |
| **Parcels have 60% beside a round** | **10.1, 9.7** | 2.4% | 4.4 |
| A window of 1.2 trips in place of 2.3 | 11.5, 12.2 | 2.5% | 2.5 |
| Of 1.8, with less held back for rounds | 10.2, 10.5, 10.7, 10.7 | 2.5% | 2.7 |

Ten more runs, in the first minutes of that machine, had 10.7 to 14.0 s whatever their settings, as its host took its processors. Telling TCP the parcels' rates made no difference, and is not kept.
Parcels now have half beside a round, and overbooking fades as a downlink fills. Those two values came after the table.

The median worker believed in 95% of its line, where it had 89%. The worst still had 57 to 84%.
In [the three runs of `real-job-160`](680-a-quick-start.md), with the final values, the second and third steps took 12.8, 10.8 and 11.4 s in the mean, against 13.0, 13.4 and 10.5. That is too few steps to show a gain.
3.1 to 3.8% of the packets were sent again, against 4.2 to 5.2%.
Sixteen peers on lines of 3 to 10 Mbit/s, rough or behind NAT, took 6.9 and 7.3 s a step, against 7.3 in one run with two pacers. So rough lines gain nothing that was measured.

## Wrong guesses, and what is left

- **The oldest step first is wrong for rounds.** A stage whose links give all to its round stops the next step's microbatches everywhere. Stages hand in one after another, so the pipeline ran at half speed for 4 s of each step, and a slow GPU never makes that up.
- **Downlinks were not the main loss.** Grants save a third of what is sent again, and no time that could be measured. Over 2% remain, and were not traced. Far pairs lose the most, so paths' caps are the first suspect.
- **The bar of 9 s is missed.** Uplinks are 65 to 74% busy. The longest queues are in front of pairs of fast lines that are far apart, and on a line that is believed slower than it is.
- **A line with a light load is still not probed.** The budget grows only after half a second of backlog. Filler would mend that.
- Four runs with the real coders on one machine starved each other, at 17 to 21 s a step with either scheduler. Such a run needs eight cores.
- **The simulator's trickle of a downlink** cost 2.8 times a calm step. With a floor of 10 kB/s on grants it cost 3.1, and with one of 250 bytes a second 2.8 again. Then it got a sound neighbour fenced, whose outbox was full of parcels that waited for grants.
  Those now count as their receiver's queue, and a grant is told at once only to a sender that is near it. With both, it costs 1.34, which is that volunteer's share. They came after all the timings above.
