# A step at real size

**The problem.** At 1.35B parameters, sketches and seals made 18,000 blocking copies from the GPU in a step: one for each block of a sketch, and four for each tensor of a fingerprint.

**What was done.** The sums stay on the device, and are joined into one copy for each fingerprint, sketch or set of buckets. That makes 15 in a step of AdamW (`test_batching.py`). Each goes in pinned pieces of 4 MB, so about 80 at 1.35B, by arithmetic. A GPU also takes 64 blocks of a sketch in one product.
Fingerprints keep their bytes, and so do a CPU's sketches, since stored checkpoints have them. On a CPU this gains nothing. No GPU was to be had, so the count is of a stand-in, and no time was measured.

Beside the round and the update, `step()` at 369M then took 3.1 s on a busy machine.

**Reading less.** Four more changes made that 1.9 s. The parts are of one run each, under unlike loads.

| Change | Before | After |
| --- | --- | --- |
| A seal has only the buckets' sums, where it had the kinds' too. A CPU takes rows and columns of one cached block at a time: 66 ms for 400 MB on one thread, from 143. | 1.68 s | 1.28 s |
| The result is copied once, and its sum is taken from the gradients where they lie, after their fingerprint. Small tensors and those of other types are still read twice. Unlike a second copy, the sum is blind to values that change places within 1,024. | 0.88 s | 0.42 s |
| [A save's copy](196-saves-stream.md) goes into mapped memory, and not through a file. | 0.48 s | 0.07 s |
| Pieces cross to a GPU in batches of up to 256 MB, and only a batch's last copy blocks. | about 1,000 waits, by arithmetic | about 80 |

Those waits were counted on fake tensors of the 1.35B model's shapes: 21 for each of the gradient, the result and a save's copy, and 13 for seals and sketches.
The count also showed that AdamW's `step` on the host had pulled each small moment there, with a wait of its own.

**What is missed.** That is 25 copies of the vector, where the aim was 4. A CPU cannot reach it with these checks: the seal and its check each read three vectors, the sketch three more, and three copies cross.
On a GPU only those three would count. None could be had in three more tries.
