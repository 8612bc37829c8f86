# The guard cut a heavy newcomer's weight

**Fixed.** WRONG

**Found** by a model testing the PyTorch clients from outside. K25.

**It showed** when a trainer with batches of 512 joined three with 4. It counted as 80 for 8 steps, and each average was off by about 30%.

**Cause.** A newcomer had at most 20 times the heaviest veteran's weight.

**Fix.** No weight is cut any more: [entry 335](../335-a-gradient-counts-whole.md).

**Test.** `TestAHeavyNewcomerCountsInFull`. The judges of the simulator, the lab, the audit and the life script fail on any cut (W35, W37).

**Cost.** [Some attacks now count until they are revoked](attacks-that-look-like-honest-work.md).
