# Holders that were paused, or still reading their disks, lost committed steps

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

**How it showed.** Three holders were paused for 10 s, or restarted on slow disks, and step 20 was given up.

**Cause and fix.** As [for a cut](away-holders-lose-steps.md). Besides, a peer that is still reading its results does not report that it is stuck.

**Tests.** `TestNoTimerGivesUpTheStepsOfSilentHolders`, `TestAPeerThatIsStillReadingItsDiskDoesNotSayThatItLacksAStep`.

**Attacked** by somebody else: as [for holders that are away](away-holders-lose-steps.md).
