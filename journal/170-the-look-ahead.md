# A look-ahead that needs no state

A replica now [looks ahead by its own gradient](222-each-replicas-own-look-ahead.md), and by momentum alone only if it has none.

## The problem

With overlap, step n is computed on the state after n - 2. A gradient that old overshoots, unless it is taken at weights that are moved on.
All replicas must move them alike, a joiner too, since a microbatch takes any route. And a backward pass needs the weights of its forward pass, though an update has come between.

## Which weights

A model of 0.5M parameters in four stages was trained for 1,200 steps with AdamW at a rate of 0.004, in one process. These are its held-out losses.

| The gradient is taken at | Seed 0 | Seed 1 |
| --- | --- | --- |
| The newest weights: no overlap | 1.442 | |
| The old weights | 1.787 | |
| Those, and twice the last update | 1.510 | 1.511 |
| Those, and once the optimizer's step with a gradient of zero | 1.544 | |
| **Twice that step** | **1.509** | **1.512** |
| Three times | 1.520 | 1.515 |
| Four times | 1.527 | |

The last update would have to be saved, sealed, sketched and compared. A state would grow by a third, or by a sixth in bfloat16, and moving states is what a joiner waits for.
A step with no gradient does as well, and follows from the state as it is. Only the organiser's factor on the rate is added to the file.
It costs one more step of the optimizer, on copies of a quarter of its state at a time. An optimizer without momentum gets no look-ahead from it.

## Two sets of weights in one module

| | |
| --- | --- |
| Swap each parameter's `.data` | The update raises the version that the graphs have saved, and only a private call sets it back. Autocast's copies would be made anew at each swap. |
| Copy the module | Hooks and losses that refer to it would read the wrong one. |
| **Put copies into the module's tables during a pass** | Each copy has its own gradient, version and autocast copy. A reference that was kept to a parameter goes round it, which shows as a gradient on the original, and is refused. |

Frozen weights and buffers keep their memory, but get a version of their own: a lone member's replay loads them again amid open graphs.

The passes stay in the script's thread, which has its autocast, its stream and its Ctrl-C. The calls that wait go to another thread instead. So no microbatch runs during an update.

## What went wrong

- A step's work was at first kept only if the state's `history` was as when it began. That changes with every step, so every second step aborted.
  The comparison with one process passed all the same, as it follows the receipts. It now says which steps may abort.
- That mistake showed another. A trainer that asked again within 10 ms of an abort met its station's old course, was told that it came too late, and the step stood still.
