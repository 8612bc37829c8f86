# bfloat16 replicas with unlike kernels agreed for only 16 steps

**Fixed.** HANG

**Found by** a model reading [the project's records](../134-agreement.md) (K81).

**How it showed.** Their rounding then exceeded the tolerance, and they replayed.

**Cause.** A fused kernel rounds once, and the others after each term. After 1,000 steps of AdamW on random gradients, their weights were 7% apart, and their second moments 24%. Either kernel gave the same bits with AVX-512 as with no vector instructions.

**Fix.** For `Adam`, `AdamW` and `SGD` with 16-bit weights, a state says which groups are fused, and every trainer follows it. So a run computes what its first trainer's script would in one process.

**What lost.** Master weights in float32 would be another computation than the script's. To refuse another kernel would take back a choice that the guide gives each volunteer.

**Test.** `test_in_16_bits_all_trainers_update_with_the_first_ones_kernel`.

**Cost.** A volunteer may get a slower kernel than it chose. A run that an older release began has no such note, so its trainers must choose alike themselves. A GPU was not measured against a CPU.
