# Lightning weighs a packed batch by its first dimension

**Open.** WRONG

**Found by** a model reading [the project's records](a-batchs-shape-has-two-counts.md) (K37).

**How it shows.** Samples that are joined end to end have no length that counts them. Nor is the count known for a loader without `batch_size`.

**Not tried yet.** Decline such a batch unless the script gives its weight.

**Test.** None.
