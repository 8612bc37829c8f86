# A long cut moves peers that have their weights

**Fixed.** PROMISE

**Found by** a model testing a run of 640 volunteers.

**How it showed.** After a cut of over 30 s, 40 of 50 workers were put in other stages, and worked again after 154 s instead of about 55.

**Cause.** A peer that had lost its seat went home only if it had a file of its stage, and few keep one of a large state. The weights in its trainer did not count.

**Fix.** They do.

**Test.** `TestPeersThatReturnWithTheirWeightsGoHome`.

**Cost.** If others have taken their places meanwhile, evening the stages out takes moves that must pay for themselves.
