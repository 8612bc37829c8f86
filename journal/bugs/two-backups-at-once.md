# One backup could take another's reservation away

**Fixed.** LOSS

**Found by** a reviewer of [that fix](a-slow-backup-misses-its-state.md), by reading.

**How it showed.** The controls had room for one reservation. A second backup replaced it, and cleared it when it ended or failed, as when its file was there already.
The archive then let the first one's state go, and that backup said nothing. One that ended after a later one also took that one's place. Coordinators that all back up at the same hour would meet both.

**Fix.** Each backup has a reservation of its own, and takes back only that. If the earlier ends last, the steps of both are kept, or else it is told that its own are not.

**Tests.** `TestBackupsThatAreMadeAtOnceKeepEachOthersSteps`, and `TestTheArchiveKeepsTheStateOfABackupThatIsSlow`, in which a second backup now fails meanwhile.

**Cost.** Backups that are killed leave up to eight reservations, until one is whole.
