# Muon took 13 s a layer on a processor without AVX-512

**Fixed.** HANG

**Found** by a model comparing the code with its libraries' documents.

**It showed** on one thread, for a layer of SmolLM2-135M's size. The same products in float32 took 0.7 s.

**Cause.** torch's Muon multiplies in bfloat16, for which it has no quick kernel there.

**Fix.** On such a processor an update's products of bfloat16 are made in float32 and rounded once, which is what the kernels do. So replicas agree as closely as before.

**Test.** `test_muon_needs_no_kernel_for_bfloat16`.

**Cost.** A float32 copy of one product's matrices.
