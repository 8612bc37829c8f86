# An old image, or the folder that a move had left behind, waited only 10 s for witnesses

**Fixed.** LOSS, WRONG

**Found by** a tester of the ledger's fixes, on real processes.

**How it showed.** A lone coordinator's folder is moved to a new disk, and the run goes on. Later that disk fails to mount, and the coordinator starts on the old folder. One peer that has missed the steps since was enough to have them decided again.
So it was with an image of the whole disk.

**Cause.** [The mark](a-copied-folder-passes-for-the-original.md) tells a copy from an original, and every original was taken for one that had just been restarted. But two more things show that it may not be.

**Fix.**
- The mark is made anew every 10 s, and an image keeps its date. A lone ledger whose mark is over a minute old decides nothing until more than half of the peers of its last plan have shown what they have seen, or the organiser says `--force`. No restart ends that.
- A move that is not forced has heard all those peers, and they follow its term. A lone ledger that is shown a term which it lacks counts as a copy from then on, and waits for them all.

**Tests.** `TestAFolderThatAMoveHasLeftBehindWaitsForAWitness`, `TestALoneCoordinatorThatHasBeenOffForLongGoesOnWithMostOfItsPeers`, `TestWhenARollCallEnds`.

**Cost.** Availability. After a minute off, a lone coordinator [needs `--force`](a-lone-coordinator-waits-for-the-organiser.md) if half of its peers are gone: one of two, or all of a run that has ended. So does one whose disk was too full to renew the mark, whose clock has jumped, or that is first started
over a minute after `restore`. It still answers the organiser, so that an ended run can be read and exported.

**What failed.** To wait for all peers would need `--force` after every reboot among 640 volunteers, and that word pardons an old disk even when its witnesses are there. [The rest is open](lone-old-disk-carries-on.md).
