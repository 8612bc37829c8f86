# Cheaper checks

[The aims](742-what-the-checks-cost.md) are 5 ms for a microbatch beside its passes, and 6 copies of the vector for `step()`. **Both are still missed, by 2.5 times or more.** Three changes took the largest items of two profiles. None changes a value or drops a reading.

## What was kept

Old and new ran in turn, three times each, on ten cores of a busy machine. The first two rows have 101M weights in a Llama's shapes, and fused AdamW.

| Change | What is timed | Before, ms | After, ms |
| --- | --- | --- | --- |
| All buckets' undo shares one scratch | The update made twice, with its seal, on one thread | 1,400, 1,479, 1,551 | 852, 993, 981 |
| | On four | 694, 786, 759 | 471, 537, 515 |
| A sketch takes a block for each thread | The state's sketch, on one thread | 127, 128, 124 | 103, 113, 122 |
| | On four | 138, 126, 137 | 43, 43, 49 |
| An output is copied for its sketch only if it has a wild value | The trainer's processor for a repeatable microbatch | 28.8, 24.6, 25.1 | 24.1, 20.1, 22.3 |

The last row includes the second change, whose part in it is under half a millisecond.

- **The undo's copies were 27% of a step's processor time**, most of it in page faults. The C library maps fresh pages for each tensor of over 32 MB. `real_size.py` has tensors of 16 MB, so it shows less of this gain than a real model would.
- **The sketch was no quicker on four threads than on one.** A CPU now takes the GPU's path with smaller batches. The values had the same bits as before, on one, two and four threads.

## What was not

| Tried, for 16 MB | Before, ms | After, ms | Why not |
| --- | --- | --- | --- |
| The result's sum over pairs of words | 4.2 | 2.7 | A tensor may begin at an odd word, so it needs a second path |
| A fingerprint in two whole passes, on four threads | 1.0 | 0.7 | On one thread it takes 2.1 in place of 1.5 |
| A fingerprint by numpy, or in other blocks | 1.03 | 1.03 or more | |

## What is left

Beside the update and the round, `step()` of 60M parameters takes 15 copies on one thread, where it took 16. The scratch's gain is in the update, which that figure leaves out. 369M were not timed again, for want of disk.

A microbatch's two copies into shared memory take 2 to 5 ms, and its five readings 3 to 6. So even a perfect client in torch's operations would be near the aim and not under it.
Without `repeatable=True`, [the hash of the output](905-the-same-bits-or-a-whole-trip.md) costs about 4 ms more than the sketch.

For a lone trainer of 369M parameters, the round is 8.2 s of a step of 11.2. A lossless round runs in one goroutine, at about 2.6 core-seconds for 400 MB: a quarter in writing files, and a fifth in hashing.
That passes 1 Gbit/s, so no home line would notice, and it was left.
