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
