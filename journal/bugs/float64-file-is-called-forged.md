# An honest trainer was called a forger of weights in float64

**Fixed.** HANG

**Found by** a tester of the clients, on real processes. It came with [that fix](first-weights-slip-past-their-check.md).

**How it showed.** With first weights in float64 and a model in 16 bits, the first state failed its check, and the run never began.

**Cause.** The digests assume that torch converts through float32. Some releases round only once, which differs for a few values in a million.

**Fix.** The trainer converts through float32 itself.

**Test.** Python: `test_a_file_in_float64_is_rounded_to_16_bits_as_its_digests_are`.

**Cost.** None.
