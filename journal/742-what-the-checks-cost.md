# What the checks cost

The aim is that `step()` costs at most 6 copies of the vector beside the update and the round. [It had 24](142-a-step-at-real-size.md). **That is missed, and no check was changed.**

## Each part

One thread's processor time for 100M values, the best of three on a busy machine. A copy took 90 ms.

| | In copies, for one vector | Vectors in a step of AdamW |
| --- | --- | --- |
| The gradient's and the result's copy | 1 | 2 |
| The result's sum | 1.6 | 1 |
| A fingerprint | 0.85 | 7: the state before the hand-in, the average, and the new state |
| A sketch | 0.64 | 3 |
| **Sum** | **11.5** | |
| A bare reading, for comparison | 0.46 | |

`examples/real_size.py 60 cpu`, on one thread, had 16 with a save's copy and the walks over the tensors.

## Why 6 is out of a CPU's reach

A step must read the new state once for the seal, and once more before the next update, since the script has had its turn between. With the two copies that is 2 + 6 × 0.46 = 4.8, if all sums were free.
The second making of the update reads the old state anyway, and could stand for the second reading of the optimizer's state. With the sketch taken in the seal's reading, torch's own operations would then come to about 8. Neither was built:
the first lets a changed state's short vectors be handed in, and the second saves 1.4. Less than 8 needs native kernels, which the package does not have. On a GPU a copy crosses the bus and a check does not, and nothing was measured there.

## What was found instead

**A norm took 7.2 copies**, as torch converts and adds one value at a time when asked for float64. An update that clips takes two norms, and a look-ahead one, and the benchmark does not clip.
Converting one cached block at a time, and taking its dot product, takes **1.5**. The sum is still in float64.

numpy's sums were no quicker than torch's for a fingerprint, and a CRC took 2.2 copies. For the result's sum numpy took 1.1, which was not worth a second path.
