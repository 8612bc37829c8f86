# A skipped update looked like rounding, and the seal missed values that change places

**Fixed.** WRONG

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

Plain SGD in 16 bits moves the weights by less than the tolerance, so a replica that skipped an update went on counting. And the seal summed
rows, which a swap within a row leaves alone, as does an even number of changed signs in float64.

**The fix.** A state counts the updates that touched no weight, and a sketch names that count, with no tolerance. An update that writes the same values is not one of them, since
another processor may change a last bit. A fused kernel's writes cannot be seen, so a skip within one is not counted. The seal also sums columns.
Any other mishap under the tolerance still cannot be told from rounding.

**Tests.** `test_a_skipped_update_is_refused_though_it_is_smaller_than_rounding`, `test_the_seal_sees_values_that_change_places_or_signs`.

**Cost.** A fingerprint reads its tensors twice. States and sketches are the same as before while the count is 0.

**Attacked** by somebody else: only by reading. A `GradScaler` skips the wrapper's step and never the kernel's, so it cannot move the count. A skip within a fused kernel is part of [an open bug](small-mishap-passes-for-rounding.md).
