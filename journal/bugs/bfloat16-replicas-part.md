# bfloat16 replicas with unlike kernels agree for only 16 steps

**Open.** HANG

**Found by** a model reading [the project's records](../134-agreement.md) (K81).

**How it shows.** Their rounding then exceeds the tolerance, and they replay.

**Not tried yet.** Keep master weights in float32.

**Test.** None.
