# A lone coordinator that has been off for over a minute waits for the organiser if half of its peers are gone

**Open.** PROMISE: the cost of [a fix for lost data](a-folder-left-behind-carries-on.md)

**Found by** the author of that fix.

**How it shows.** The only coordinator is off for over a minute, and half of the peers of its last plan never come back. It decides nothing until it is started with `--force`, although its disk is the newest.
Progress was to need only a majority of the coordinators and one peer that can be dialled ([promise 33](../140-checking-checkpoints.md#the-promises)).

**Tests.** `TestALoneCoordinatorThatHasBeenOffForLongGoesOnWithOnePeer` is expected to fail.

**Why no fix is possible.** After a reboot, that disk and those peers are just what they would be if the disk were an old image and the absent peers had seen later steps. To go on would decide those steps again,
which is [the worse bug](lone-old-disk-carries-on.md). `TestAFolderThatAMoveHasLeftBehindWaitsForAWitness` shows that case.

**What was not built.** With no reboot, [the coordinator's notes in memory](an-old-disk-is-put-under-a-running-machine.md) show that this machine has decided nothing more. They do not show that the run has not gone on from a copy on another.

## A lost archive

In production a roll call also waits for every archive that is not revoked, even one that has lost its disk and come back under a new key. In [a storm](../915-the-last-storms.md), `status` had stopped naming the old key two minutes before, and three coordinators then waited for it to the run's end.
Their log names the key, and `revoke` ends the wait. So revoke a lost archive at once. `TestARollCallWaitsForALostArchiveUntilItIsRevoked` has the wait, and no test is marked for the missing warning.
