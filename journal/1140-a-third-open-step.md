# A third open step

**The problem.** With two steps open, the time between commits is half a step's life. [With 640 volunteers](1100-a-bad-evening-with-640.md) a step lives 22 s, and a worker computes for 5.
A third step should fill the wait for the round and the repairs.

**The answer.** It is built and sound, and it stays a trainer's choice. It takes [6 to 10% more steps](1145-what-a-third-open-step-costs.md) to the same loss, so a step must get over 13% shorter. With 640 it did not.

## The design

- **A trainer declares its depth by the requests that it keeps open.** A field in the recipe was the first idea. But a run could then never change it, and all its trainers would need the memory.
  As a trainer names its own state, an older one cannot be given an older base than it knows.
- **A key's base is the earliest state that a step takes:** three steps back at level 11, but never before an abort or an edition. Any leader finds it from the last receipt's key.
- **The third opens late:** when half of each stage has asked, and a quarter of the first stage's rate has under a second of forward passes left. A guess is the better the more of the step before is behind it.
- **The newest state is used.** A third request that has had no task when a newer state exists ends as `outdated`. The peer ends it, as a trainer that did so could drop a task on its way, and be fenced.
- **Every pass is judged.** A commit carries the sketch of the receipt before, so a new leader can weigh passes on the state after *n* - 3. That is one more sketch in each receipt of a run with overlap.
- A third request no longer shows that its trainer goes on. Else a run's last step would be followed by an abort.

The placement's model still reckons with two steps, and so does the memory that a peer must offer.

## Measured

One run each, so differences under half a second mean little.

| Mean step, s | Two open | Three | |
| --- | --- | --- | --- |
| `bad-evening-640`, its first 15 steps, on 30 machines | 10.5 | 13 | All 640 were seated only in the second, whose leader also stalled for up to 3 s. It was not judged, and its late packets were not counted. |
| `lab draw --pipeline --seed 43`: 12 stages, 63 peers | 7.8 | 8.1 | No packet was late, but the machine was 61% and 96% busy. Three steps often committed within 9 s, and the next took 12. |
| `bad-evening-48` | not run | 10.6 | 0.007% of the packets were late. |
| [The timed model](1120-timing-the-step.md) of `bad-evening-640` | 9.4 | 9.0 | The longest gaps were 16 and 14 s. |
| That of `real-job-640`, with lines of 400 Mbit/s and more | 11.7 | 10.2 | This only breaks even. |

A run of `real-job-640` with three never began, as its leader stalled in the rehearsals. So the likeliest gain has not been measured on real processes.

## Why it gains so little

A stage has one round at a time, and a hand-in names the state after the step before. So commit, update, hand-in, upload, repair and commit are one chain, and a third step cannot shorten it.
In the run of 640, microbatches were over ten seconds before their turn came. The chain then took 1.2 s to the hand-ins and 5 s for a calm round. A death that was noticed meanwhile added 3 to 11 s, and most steps had one.
With two open, half of each such second shows in the step. With three, all of it does.

To gain more, a step's upload must begin before the step before has committed. That needs two rounds at once in every member and stage, and was not tried.

## The judges

The simulator's `--deep` has trainers ask for three. Its judge finds the earliest base from the receipts alone, and the lab's from the scenario.

The lab's passed both runs at depth 3 that it judged. Of about 1,400 simulated storms, some told twice, none broke one of the rules on averages, plans or weights. Four missed a limit on time or had an abort too many:

| Seed | What | With two open |
| --- | --- | --- |
| `training --ahead --deep` 41 | A slow trainer's first step outlasts the judge's limit. | It fails too. |
| `hangs --ahead --deep` 49 | A stage waits for a lost trainer, as its other hands in only once. | It passes. |
| `ring --ahead --deep` 7 | Steps of 25 s are too few for the judge, until joiners work. | It passes. |
| `churn --deep` 217 | A replica with wrong weights crashes before three leaders do, and the step is tainted. | Not tried. |

In none was the third step seen to be the cause, but the last three were only read, and not traced to the end.
