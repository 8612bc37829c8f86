# Who could have caused an alarm, and naming a wrong sign

## Framing

An owner's result includes the means that its co-owners send it, and a pipeline's gradient rests on its neighbours' activations. Either could have an honest peer suspended.
Nothing that passes between two peers is signed, so no third can tell which end has lied.

| Option | |
| --- | --- |
| Sign every mean and activation | It would settle means. An activation would also have to be kept, and computed on again. Not built. |
| Suspend unless one key could have caused all the alarms | A framer need only wait for one honest spike. |
| Let each other key account for one alarm at most | In a small pipeline every neighbour is soon used up, and nobody would be suspended. |
| **Suspend unless one key could have caused most of them** | Chosen. It is one rule for co-owners, sources of microbatches, a lone objector, and a member that understates its norm. |

Those were weighed on paper. Slices change little from step to step, so a liar's co-owners would excuse it for ever. They now own nothing for two steps after its alarm.
That at first left a liar as the last owner, and the step aborted (`rogues`, seed 1150). They may own again as soon as a result is in doubt.

The price: a peer's sources are its own word, since its framer could keep silent. So an attacker that always names one is cut and named, but never suspended.
And a suspension takes longer where microbatches have few routes. In `bad-volunteers-16` the four were out after 3, 3, 4 and 6 bad steps.

## A wrong sign

In a pipeline of 4 peers to a stage, many are measured in only half of the steps. Late in a run an honest agreement is a third of its own deviation.

Other statistics were tried in one process, with 4 batches of 6. The figures are the mean over the deviation, in steps 200 to 300.

| | First stage | Middle | Last |
| --- | --- | --- | --- |
| The chunks' cosines, weighted by norm, as now | 0.32 | 0.35 | 0.41 |
| Not weighted | 0.35 | 0.35 | 0.64 |
| Of the values' signs | 0.45 | 0.39 | 3.92 |

Signs gain tenfold where there is an output layer, and next to nothing in the middle, where the need is. They were left.

Much of the delay was the running mean, which must forget the steps before the turn. A CUSUM test need not. Both were replayed on the receipts of real runs.
"Made-up" flips negate one member's agreements in an honest pipeline's receipts, and lower its fellows' to match.

| Steps until it is named | 4 real flips | 16 made-up, from step 100 | From 300 | From 500 |
| --- | --- | --- | --- | --- |
| 16 steps in doubt | 47, 58, 82, over 120 | 47 in the median; 13 within 100 | 100; 8 | over 195; 5 |
| **A CUSUM of 12** | 6, 7, 30, 52 | 9; 16 | 19; 16 | 22; 14 |

At 12 it named no honest member in 41,000 member-steps, and at 8 it did. It only names. An honest peer with quite other data may gather as much, and the slow rule for cuts and suspensions is what spares that one.

## Dealt samples

They are still no evidence for a weight, for [the same reasons](117-weighing-gradients.md#weight).

## Results

By the trials of `scripts/checks/bad_volunteers.py`, one run of each, on 5 shared cores. The peers turn a third of the way through. Each cell has the final held-out loss over that of a run
whose same peers leave; the steps until `status` named them, the first bad one included; and the steps until they were suspended.

| | Steps, and loss without them | Times -10 | Noise | Weight | Times -1 |
| --- | --- | --- | --- | --- | --- |
| 1 of 4 | 300, 2.455 | 0.0%; 2; 5 | +0.4%; 2; 5 | 0.0%; 2; 3 | +0.3%; 3; 63 |
| 3 of 16 | 180, 2.491 | 0.0%; 2; 7 | +0.4%; 2; 7 | 0.0%; 2; 3 | +0.7%; 9 to 11; 73 to 81 |
| 1 of 8, in 2 stages | 210, 2.500 | 0.0%; **8**; 15 | +0.2%; **6**; 13 | 0.0%; 2; 3 | +0.5%; 17; not in 140 |
| 3 of 16, in 4 stages | 210, 2.500 | +0.9%; 2 to 3; 5 to 56 | +0.3%; 2 to 3; 6 to 24 | -0.1%; 2 to 3; 3 to 16 | +0.5%; 7 to 11; 75, 92 and not in 140 |

**Two cells miss the aim of naming within 5 steps.** Each peer was named in the second step in which it had a microbatch. Suspensions in the small pipelines are slower than [before](117-weighing-gradients.md#results), when they took 3 to 14 steps.
In `bad-volunteers-48`, lossless with a tenth of its vectors and for 38 steps, scale, weight, owner and activations were each out in their third step, and nobody else was cut. That was too short for the wrong sign.

No honest peer was suspended in 103,000 member-steps. Of those, 67,500 were in runs with nobody bad: 15,800 plain, 16,700 with a spike, 22,500 at 1 bit, 3,200 with DiLoCo and 9,400 in a pipeline with a spike.
Most of those runs were stopped before their end, and their receipts read. Only 23,300 ran on the last build. The others had the same rules for size, weight and doubt, but not yet the sums with silent members.
With the guard on and off, 250 steps gave the same loss, 2.3938. Of 4,300 honest steps 11 were retried. Seven honest gradients were cut, all in pipelines; the five that were looked at were in the wild spell of steps 21 to 24.
