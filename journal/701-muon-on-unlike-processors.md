# Muon on unlike processors

## The problem

Muon orthogonalises in bfloat16, and each kind of processor sums those products in its own order. No run had shown that replicas stay one for long, with overlap.

## The trial

`scripts/experiments/learning/unlike.py muon` takes 2,000 steps on real processes, with overlap, and a rate that falls in a line to zero. One trainer has AMX, one AVX2, and one with plain AVX-512 joins halfway. The archive's script replays with scalar kernels.

Nobody was refused as diverged, and no step aborted. But **two computations of a checkpoint disagreed**, at steps 1,952 and 2,000, and had to be replayed. An objection of the archive's would pause a run.

A weight [may differ](134-agreement.md) by half of its last move. Two kinds of kernel part by about 0.3% of a move in each step, as a random walk, so that is ample while the rate is steady.
But what earlier steps rounded stays when the rate falls. Replaying 256 steps with other kernels gave 0.04 to 0.07 of a move until step 1,792, and 6.6 at the end. A sudden factor on the rate would do the same.

## The options

| Option | |
| --- | --- |
| Orthogonalise in float32 | It is several times slower on a GPU, and no longer torch's Muon. Judged by argument. |
| Allow for the largest move since the last checkpoint | Moves are measured only in a step that is saved, and a joiner has none. Judged by argument. |
| **The floor of float16, 2e-3, for weights whose update is in 16 bits** | Chosen. A replica that never reloaded was 5e-4 away after 2,048 steps. |

A liar may now shift such a weight by 2e-3 of its size in a checkpoint, however low the rate is. At the top rate of the trial, half a move is about ten times that.

With the floor, the same trial had no disagreement, and the replicas ended within 1.7e-4. A GPU against a CPU was not tried.
