# A hook's penalty on a large weight was silently lost

**Fixed.** WRONG

**Found by** a reviewer of [an earlier fix](clipping-splits-cpu-from-gpu.md).

The [exact norm](clipping-splits-cpu-from-gpu.md) came back as a constant. A hook that went back through a sum of norms got no gradient for any tensor of over 16,384 values.

**The fix.** Where a gradient is wanted, the norm is torch's own, in float64. `torch.linalg.norm` of a whole tensor is now exact too.

**Test.** `test_a_hook_can_go_back_through_a_long_norm`.

**Cost.** A float64 copy of such a tensor.
