# A backup counted on a state that the archive then found forged

**Fixed.** LOSS

**Found by** a tester of [the comparison that stays open](an-archive-gives-its-comparison-up.md), on real processes.

**How it showed.** The archive took a forged state while the honest savers were paused, and a backup was made with no warning. They came back, and the archive set the file aside and took a later step.
After a restore, every step had to be given up.

**Cause.** Nothing asked for an expelled file's step again, as a later one was taken for as good. And a comparison ended once there was a later state, though a backup still counted on the file.

**Fix.** After an expulsion the archive goes on naming the forgery for up to 5 s. The savers then keep that step, and the conductor offers theirs, which the archive takes first.
The comparison of a backup's state stays open until it has a finding.

**Tests.** `TestAForgerysStepIsFetchedAgain`, `TestWhoeverStillNamesAForgeryIsOfferedOtherBytesOfItsStep`, `TestTheComparisonOfABackupsStateOutlastsALaterState`.

**Cost.** An expulsion drops the fetch of a later state that is under way.

**What failed.** Having `backup` wait for the finding: the paused savers lost their seats before it gave up, which ends the comparison, so it still gave no warning.

**Since then.** A backup [fails](backup-passes-on-one-word.md) unless the comparison has found another key's state to be alike. That needs no saver to keep its seat.
