# A change in place amid the microbatches spoilt the later stages' gradients

**Fixed.** WRONG

**Found by** a tester of pipelines, on real processes. It is what [that fix](weights-changed-amid-microbatches-taint-a-pipeline.md) missed.

**How it showed.** A replica's weight was changed in place amid its microbatches. Its backward pass raised an error, its trainer ended, and the next stage committed what it had passed on.

**Cause.** The weights were checked only after the swarm's own errors.

**Fix.** They are checked after any error of the passes. If they have changed, its sum is void, and the trainer loads them again and goes on.

**Test.** Python: `test_nothing_counts_of_a_replica_whose_weights_change_amid_its_microbatches`.

**Cost.** None.
