# Short rounds, and the ways in

## Rounds of 1 MB took a second

Four peers on loopback took 0.27 s for a round after `wait_for`, and 0.9 s without, for good: their links were believed to carry 13 to 16 Mbit/s.
A sender raises its budget after two samples of 250 ms in which it was busy throughout, and a round of a second has none such. And the conductor paces a peer that has once counted by what its link has carried.

| 30 rounds, under load | The last ten, s |
| --- | --- |
| Before | 0.86 to 0.99 |
| A spurt at the budget that makes no queue raises it by half, until the line has first been full | 0.77 to 0.97 |
| The conductor hurries a round of under 4 s while no link has a limit | 0.28 to 0.33 in one run, and 0.8 or more in two |
| **Both** | **0.21 to 0.33**, from about the fifth round on |

After the first of those three runs the sender's rule nearly went as needless. Having the first `average` wait for a rehearsal was the other way: it costs every start some seconds, and was not built.
A round is paced for one tick of 250 ms at least, which is now the floor.

Hurrying also the rounds that already take one tick gained nothing, and changed the simulator's seeds. It showed that `TestRevokingTheFaultySideEndsATie` never ends if the simulated organiser happens to revoke first.

## The ways in

[The manual](../docs/footprint.md#times) has the table. The worst gap by far was a step of 50,000 tensors: 74 s, as the median of three at a load of 140.
It is no one thing. Each tensor passes through some twenty loops in Python, and a lone trainer also saves every state and replays it for its checkpoints.

| In a profile of 3,000 tensors | Share | Change |
| --- | --- | --- |
| Measuring each tensor's move for a save | 23% of a step | Tensors of one length are measured together. |
| Naming the weights, 26 times in a step and 41 in a join | 13%, and 62% | It makes no lists of pairs, which seemed to keep Python's collector busy. |
| Listing the optimizer's state | 7% | Plain tensors skip `tree_leaves`. |
| Making a recipe three times in each `Peer.average`, at 50,000 | 33% of that call | Lists of shapes are compared. |

These were not timed one by one. At 10,000 tensors, the trainer's thread took 2.4 s in place of 3.9 to join, and 5.4 in place of 6.2 for its first step, in one run each. So the gap stands.
Closing it needs one flat buffer for all small tensors, whose views the model and the optimizer would have to keep.

300M parameters were not timed, for want of 40 GB of disk: `python scripts/ways_in.py 300 --mbit 4000`.
