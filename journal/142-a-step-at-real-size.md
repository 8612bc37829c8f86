# A step at real size

**The problem.** At 1.35B parameters, sketches and seals made 18,000 blocking copies from the GPU in a step: one for each block of a sketch, and four for each tensor of a fingerprint.

**What was done.** The sums stay on the device, and are joined into one copy for each fingerprint, sketch or set of buckets. That makes 15 in a step of AdamW (`test_batching.py`). Each goes in pinned pieces of 4 MB, so about 80 at 1.35B, by arithmetic. A GPU also takes 64 blocks of a sketch in one product.
Fingerprints keep their bytes, and so do a CPU's sketches, since stored checkpoints have them. On a CPU this gains nothing. No GPU was to be had, so the count is of a stand-in, and no time was measured.

**What is missed.** Beside the round and the update, `step()` at 369M takes [3.1 s](../docs/pytorch.md), or 70 copies of the vector, where the aim was 4. The gradient and the result still cross in blocking pieces of 4M values, about 1,000 at 1.35B.

**Left to try.**

- A seal reads the state four times after an update: by rows and by columns, for kinds and for buckets. One set of sums, taken block by block, could serve all.
- The result is read twice. Its sum could be taken on the device instead.
- A save that may wait still copies the weights at once, since the script may change them before the run rests. That is a second vector in the host's memory, and a save that is due takes a whole state there.
