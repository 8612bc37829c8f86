# From a step's last hand-in to the first pass that its commit allows

**The problem.** Two steps are open, so each second on this path costs half a second a step. With 640 volunteers it took 4.9 s.

## Where it goes

These are medians over 47 steps of `bad-evening-640` and 28 of `real-job-640`, on `6405d6a1`, from the trainers' history and the leader's log. The last column is 60 peers of `everyone-640` in two stages, with no faults.
The last hand-in is the true one, which is often a repairer's. `lab timetable` shows only each worker's first.

| Seconds | The limit | Bad evening | Real job | 60 peers |
| --- | --- | --- | --- | --- |
| From the last hand-in until all hold the result | 1.2; 2.4 for the real job; 2.6 if the last is a slow line | 3.1 | 4.0 | 4.3 |
| Their reports, and the verdict | 0.1 | 0.2 | 0.1 | 0.1 |
| The ledger's write | 0.1 | 0.1 | 0.1 | 0.1 |
| Half of the trainers have the average | 0.1 | 0.2 | 0.2 | 0.2 |
| They apply it and ask, the leader records their sketch, and the first pass begins | 0.3 | 0.9 | 0.3 | 0.2 |

The limit of the first row is the result through a downlink of 100 Mbit/s, or the slowest upload on a whole line, with three ways across the world.
A throwaway build logged every round five times a second, and each flow's pace, window and losses. That showed:

- **In a calm step all hand in within a second, and the round is the slow lines' upload.** A line of 50 Mbit/s sent 4.2 bits a value on 40% of its rate, beside the next step's parcels. The bits are chosen so that those of 10, 20 and 50 Mbit/s all end together.
- The last 0.6 to 1.2 s are distance, and the slow lines' lost last packets. Cold windows, the noise check, digests and syncs did not show.
- In about half of the traced rounds of 80, one or two members lacked a few chunks for 0.3 to 1 s after all the others had the result.
- With all 640 seated, the leader's tick stood for 1.1 to 2.7 s after every commit. In a later run that was 0.4 s, while the trainers applied the result. Its ticks took 40 to 180 ms, and it used 1.8 of its 4 cores: a fifth to decode reports, a sixth to collect garbage, and 3% to plan slices.
- **After a slow step, the next one's microbatches are over before its commit.** All stages then hand in at once, and the lead that placement gives the last stage's slow lines is gone. That stage's round took 4.3 to 7 s, and the others' 2.5 to 3.
- A leader's death or sleep cost 1.3 to 1.7 s until the next epoch, and gaps of 17 and 22 s. That needed no work.

## Kept at first, and then undone

It was undone as a member that has not spoken leaves room in the sums that check the owners. In one run of the suite with it, [a lying owner was never put out](1100-a-bad-evening-with-640.md#failures-of-the-suite). Its code is `97cab21b`.

**The commit did not wait for the last 15% of a stage's downloads**, once those are all that any stage lacks, three disks have the result, and every owner holds it. The others fetch the rest, as slow ones always have. It changes nothing in a stage of under seven, or without microbatches.

A build with it and the next section's change ran `bad-evening-640`. The rule acted in 39 steps of 49, for 262 downloads, of which 27 never ended. The others' trainers had the average 0.06 s after the rest in the median, and each step's last 0.6 s after them in the mean.
The commit would have waited for those, and then taken 0.3 s to reach anybody. So **I put the gain at 0.2 to 0.4 s of a step's life, or 1 to 2% of a step**. No mean step can show that: from the 85% to the first reply took 0.51 s in the median, against 0.94 in a run with as many members, and 0.48 in one with a fifth fewer.

## What lost: the round before the parcels

A round had 88% of its links once its step's microbatches were over, which is in all stages at once. Its bits were chosen for that, its flows ran as fast as the links allowed, and owners sent their own parts first.
The commit `pacing: try a step's rounds before the next step's parcels` has all but the last.

| Seconds, without and with it | Steps each | Step | First pass to last hand-in | From there to the commit | Late packets |
| --- | --- | --- | --- | --- | --- |
| 52 peers in four stages, side by side on a quiet machine | 16 | 5.67, **5.86** | 6.8, 7.6 | 4.3, 3.9 | none |
| 40 peers in two stages, in turn within one run | 4 | 6.3, 6.8 | 8.7, 9.8 | 4.2, 3.6 | none, on six cores |
| `real-job-32`, likewise, without the last two changes, and short of cores for coding | 6 | 12.0, 12.1 | 17.4, 18.7 | 5.5, 4.4 | none |
| `real-job-640`, in two runs that differ in the deal and the placement too | 28 | 15.3, 15.7 | 25.7, 28.0 | 4.6, 2.9 | not counted |
| `everyone-160` in [the timed model](1120-timing-the-step.md) | 14 | 7.6, 7.4 | 9.5, 10.2 | | |
| `real-job-160` there | 20 | 11.6, 11.2 | 15.9, 17.2 | | |
| A quarter of the bad evening there | 30 | 9.1, 8.8 | 12.1, 12.5 | | |

**What the round gains, the next step's microbatches lose.** Nearly every microbatch crosses a slow line in some stage, so all GPUs wait while those upload. [255](255-parcels-beside-a-round.md) and [682](682-one-scheduler.md) had found the same, and I had blamed the stages' taking turns.

A second form pressed only once 70% of the uploads were over, for the sake of repairs. Its one pair of runs lost 46% of their cores to the host, and it took 7.4 s against 6.0 when calm, and 8.6 against 8.5 with deaths. So it is not shown, and not kept.
A run of `everyone-160` with four variants had 10% late packets, and says nothing.

**Recording a step's first sketch in the tick that finds it due** saves one tick. With 52 peers the first pass came 0.26 s after the commit in place of 0.29, and 0.36 in place of 0.57 on a starved host.
That is under 1% of a step, and it retells every story of the simulator, so that one test's seeds no longer had an abort. It is not kept.

## What stands in the way

A slow line must carry its parcels and its upload within one step's life, in whatever order. Only fewer bytes or an earlier end can help.

- **Uploads that begin before the commit of the step before.** A stage has one round at a time, so after a slow step its links idle until then. Not built.
- **Leads.** A slow line in an early stage could be dealt only microbatches that come first, and upload while the fast ones end the step. If uploads were free, the model's step would be about a sixth shorter. The lines of 50 Mbit/s would lose computing for it, so I expect half of that. Not built.
- **The bound on the noise is half used.** Bits are chosen for independent gradients, and the lab's share a signal, so errors of 0.023 were measured under a bound of 0.05. Using the rest would save about 0.6 bits. It would double the noise that coding adds to the gradients' own, so it needs a race to the same loss. Not built.
