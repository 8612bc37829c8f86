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

The tables are [below](#times). The worst gap by far was a step of 50,000 tensors: 74 s, as the median of three at a load of 140.
It is no one thing. Each tensor passes through some twenty loops in Python, and a lone trainer also saves every state and replays it for its checkpoints.

| In a profile of 3,000 tensors | Share | Change |
| --- | --- | --- |
| Measuring each tensor's move for a save | 23% of a step | Tensors of one length are measured together. |
| Naming the weights, 26 times in a step and 41 in a join | 13%, and 62% | It makes no lists of pairs, which seemed to keep Python's collector busy. |
| Listing the optimizer's state | 7% | Plain tensors skip `tree_leaves`. |
| Making a recipe three times in each `Peer.average`, at 50,000 | 33% of that call | Lists of shapes are compared. |

These were not timed one by one. At 10,000 tensors, the trainer's thread took 2.4 s in place of 3.9 to join, and 5.4 in place of 6.2 for its first step, in one run each. So the gap stands.
Closing it needs one flat buffer for all small tensors, whose views the model and the optimizer would have to keep.

300M parameters were not timed, for want of 40 GB of disk: `python scripts/benchmarks/ways_in.py 300 --mbit 4000`.

## Times

Seconds by `scripts/benchmarks/ways_in.py`, in one run each on a busy AMD EPYC. In brackets is what the links, the disk or AdamW alone would take.

| Parameters, tensors, links | `Peer.average` of four | Joining first | A lone trainer's step | Joining late | `export` | `backup` |
| --- | --- | --- | --- | --- | --- | --- |
| 1M, 100, 200 Mbit/s | 0.37 (0.24) | 3.2 | 0.33 (0.003) | 1.1 (0.48) | 0.12 (0.02) | 0.21 |
| 30M, 100, 1 Gbit/s | 1.8 (1.4) | 2.9 (0.39) | 3.4 (0.02) | 9.2 (2.9) | 0.97 (1.2) | 0.28 |
| 1M, 50,000, 200 Mbit/s | 0.86 (0.24) | 22 | 25 (0.47) | 77 (0.48) | 5.5 (0.06) | 0.22 |

`OMP_NUM_THREADS=4 python examples/real_size.py 369 cpu` times the parts of `step` for 369M parameters, and takes `cuda` too. Medians of three steps in one run, on a busy machine of 32 cores:

| Part | Seconds |
| --- | --- |
| One copy of the vector, for comparison | 0.07 |
| The gradient's copy | 0.09 |
| The result's copy and its sum | 0.42 |
| The copy for a save | 0.07 |
| Seals, sketches and the rest | 1.28 |
| The update of fused AdamW, made twice | 1.78 |
| The lossless round of a lone peer | 5.9 |

Beside the trainer's own memory, that took one vector, and 0.4 GB in the peer.

`python examples/ways_in.py 300` times a whole step without its round. These are the quickest steps of one run on that machine, at a load of over 140:

| Parameters | PyTorch alone | `Optimizer` | `DiLoCo` | `Stage` | Trainer | Lightning |
| --- | --- | --- | --- | --- | --- | --- |
| 1M, on one thread | 7 ms | 64 | 72 | 218 | 83 | 58 |
| 300M, on four | 1.2 s | 6.9 | 7.7 | 6.5 | 5.9 | 5.6 |
