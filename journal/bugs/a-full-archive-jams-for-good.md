# An archive on a disk of the advised size filled it, and never copied anything again

**Fixed.** LOSS

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** With one volunteer in a stage, the archive's disk was full at step 120. At step 402 it still exported step 113.

**Cause.** It keeps up to 128 results to [check a lone replica](no-way-back-to-the-first-weights.md), which the advice left out. It let those go only once it held a state that was further on, and had no room for one.

**Fix.** While writes fail, that way is measured up to the stage's last step. So it goes when it would have gone on a larger disk, and no sooner. The reservations of backups go too, but for the newest. The last backup's way stays.
The advice is three times as large for states under 256 MiB.

**Test.** `TestAFullArchiveFreesWhatOnlyANewerStateWouldHaveFreed`.

**Cost.** A disk that is full for a moment costs failed backups their states. On a disk that is too small, nothing new is copied until that way is of no more use, or for good if the last backup needs it, and `status` says to free some space.
