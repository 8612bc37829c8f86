# A later tie made a sound backup useless

**Fixed.** LOSS

**Found by** a tester of [the fix that remembers ties](a-forgotten-tie-gives-a-state-back.md), on real processes.

**How it showed.** A backup was made while a sound first volunteer trained alone. A newcomer's own mishap then caused a tie. After a restore, all 45 steps had to be given up.

**Cause.** The backup pinned only that volunteer's state, which the tie took back for good. The archive had deleted the results that lead there.

**Fix.** A backup pins the way from the last agreed state, or from the first weights, if that is at most 128 steps long. The archive [has that way](no-way-back-to-the-first-weights.md).

**Test.** `TestTheWayToABackupOnOneReplicasWordBeginsWithAnAgreedState`.

**Cost.** Such a backup keeps up to 128 results, and the states among them, on the archive's disk.

**Since then.** A backup that has no such way [fails](backup-passes-on-one-word.md).
