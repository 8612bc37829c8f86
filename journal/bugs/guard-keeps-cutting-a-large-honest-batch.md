# The guard kept cutting a large honest batch

**Fixed.** WRONG

**Found** by a model testing the PyTorch clients from outside. K23, W2, W48.

**It showed** with batches of 32, 32 and 1,024. The large one counted as 64 in 80 steps of 100. With tiny batches, a second spike in a row was cut too.

**Cause.** A heavy member had to agree with the rest 1.5 times as well as is usual, but the light ones' agreement is largely with that very member.

**Fix.** No weight is cut any more, and the norm that bears a weight out allows for signal: [entry 335](../335-a-gradient-counts-whole.md).

**Test.** `TestATrueRiseInWeightIsNoAlarm`, `TestSpikesCountUnlessTheyAreWild`, `TestRogueSeeds`.

**Cost.** [Some attacks now count until they are revoked](attacks-that-look-like-honest-work.md).
