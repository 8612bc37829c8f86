# On a full disk, the organiser was told to empty the only folder

**Fixed.** LOSS, if obeyed

**Found by** the review of `394f3b0`.

Mending a torn last record copies 8 MB. Without room for that, a lone coordinator called its log damaged, and advised
emptying the folder with the only ledger and the only key.

**Fix.** The log has been read by then, so a failure is no damage. The message asks for free space, and the half-made copy
is removed. A damaged `coordinator.json` is to be moved, not deleted. The guide's restore now begins by backing up and keeping what is left.

**Tests.** `TestAFullDiskIsNotCalledDamage`, `TestADamagedKeyIsNotToBeDeleted`. It cost nothing.

**Attacked** by somebody else: the proof passes again, and reading the mending found nothing.
