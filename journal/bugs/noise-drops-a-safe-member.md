# A bound on the noise drops a dead member whose parts had arrived

**No fix is possible.** PROMISE

**Found by** a model testing the core from outside.

**How it shows.** With `--noise`, a member of five dies 4 s after its upload. The others then hand in less weight than before, and it is dropped. A lossless run keeps it.

**Cause.** Its part was coded for the share that it was expected to have. At a larger share its error alone is over the bound, and a dead member cannot send again.

**Why it stays.** The two promises cannot both hold. A coded part has some error, and the others may yet hand in vectors that cancel it, so that the average is smaller than that error.
Only lossless parts are fine enough for whatever comes, and then `--noise` gains nothing. The bound wins, as a drop is in the receipt and too much noise would not be. See [313](../313-noise-that-nobody-measured.md), and [the proof](../585-a-safe-member-and-the-noise.md).

**Test.** `TestASafeMemberWhoseErrorIsOverTheBoundIsDroppedAlone`.
