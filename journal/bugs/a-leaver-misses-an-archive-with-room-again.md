# A leaver did not wait for an archive that had room again

**Fixed.** PROMISE

**Found by** a tester of the fixes for states, on real processes.

**How it showed.** An archive's disk was full, and was freed about when the last volunteers stopped. They left with a warning, and the export was 13 steps old.

**Cause.** An archive reports a failed write for 10 s, and nobody waited for one that did.

**Fix.** A peer whose state is needed waits 12 s for such an archive, and then as usual if the error has ended.

**Test.** `TestTheLastHolderStaysForAnArchiveThatHasJustBeenFull`. Since [checkpoints](../135-retired-tests.md), the wait is the usual minute.

**Cost.** Such a peer leaves 12 s later if the disk stays full. If the archive has taken its state before the error ends, it still warns.
