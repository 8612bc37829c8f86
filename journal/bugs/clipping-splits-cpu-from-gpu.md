# With clipping, sound replicas were refused or tied

**Fixed.** HANG

**Found by** the review of `394f3b0`.

Each replica summed the average's norm in float32. On a CPU, torch 2.11 is then off by up to 2.7e-3, which is far more than the tolerance.

**The fix.** `arithmetic.norm` sums in float64, in pieces, and the factor is rounded to float32. Within an update on a CPU, it also takes over the long norms of
whole tensors that an optimizer or a hook asks for, as Adafactor and `clip_grad_norm_` do.

**Tests.** `test_replicas_clip_alike_however_their_devices_sum_a_norm`.

**Cost.** The norm takes a float64 copy of 4M values at a time, and one wait for the device. On a CPU, each call into torch within an update passes through a Python function.

**Attacked** by somebody else: with [a hook that needs the norm's gradient](exact-norm-has-no-gradient.md), and with [TF32](coarse-products-reach-an-update.md). Both broke it, and are mended.
