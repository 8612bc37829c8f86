# Peers that were stopped together could not see each other's saves, and left no last checkpoint

**Fixed.** PROMISE

**Found by** the simulator, once it ran [the peer's real core](../520-one-core-for-the-peer.md): three seeds of the suite.

**How it showed.** A run had no archive, its trainers ended without saying `last`, and the volunteers were stopped within seconds of each other.
All had sound saves of the last step, and all were let go. The last checkpoint was of an earlier step.

**Cause.** Such a peer [waits 2 s for an archive](a-leaver-misses-a-new-archive.md). In that time it said that it was leaving, but not yet that it was parting, and the conductor counts on no file of such a peer.
So those that had begun to part found nobody to agree with, or in a pipeline no save of another stage.

**Fix.** A peer parts at once, and only its exit waits for the 2 s. The conductor says that there is an archive only once the view by which it lets leavers go has that archive,
or a peer could take a release from before for one that had reckoned with it.

**Test.** `TestAPeerThatWaitsForAnArchiveShowsItsFilesMeanwhile`.

**Cost.** None.
