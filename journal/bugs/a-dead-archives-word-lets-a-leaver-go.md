# A stage's last holder left on a dead archive's word, though newcomers were there

**Fixed.** LOSS

**Found by** the simulator: `custody` 801002917.

**How it showed.** The archive was dead, and its disk was damaged after its last report. A stage's last holder was told to stop, just as a plan had put the newcomers in another stage. It was let go at once, with the only way to the stage's state in its folder.

**Cause.** A leaver waits for whoever a plan could move to its stage only if it has no other heir. The silent archive counted as one, with what it had last said.

**Fix.** Only a custodian that answers spares it that wait.

**Tests.** `TestASilentArchivesLastWordDoesNotStandInForANewcomer`, `TestALeaverStaysForTheNewcomersBesideADeadArchive`.

**Cost.** Such a leaver stays until a newcomer has its files.
