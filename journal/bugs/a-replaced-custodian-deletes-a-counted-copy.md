# A replaced custodian deleted a copy on which a checkpoint counted

**Fixed.** PROMISE

**Found by** [the simulator's sweep](../245-fifty-thousand-seeds.md), `ties --heavy` 540003358 (K10).

**How it showed.** It removed a file that it had just taken, which only two other disks had.

**Cause.** A state that its advice neither listed nor told it to take was spare, though a record was about to name it.

**Fix.** Every state of the appointed step stays until the advice moves on. The other seed of K10, a dropped peer's result, no longer failed in `states --heavy` before this change, so nothing shows that case mended.

**Test.** `TestAFileThatWasTakenForTheAppointedStepStaysThoughItsCustodianIsReplaced`, and that seed.

**Cost.** One state for a few seconds.
