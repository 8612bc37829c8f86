# An archive's old files can keep a lone member's step on one disk

**Fixed.** LOSS, if that disk goes before the archive has caught up

**Found by** the simulator, at `61df8ac6`: `swarmweave lab sim --story disks --target --seed 8103554 -v`.

**How it shows.** An archive on a slow line is replacing old results when a lone member's deposit is offered. The step [waits until the last call](../147-sparing-the-disks.md#a-step-on-one-disk), and commits without the archive.
In those 9 s the archive wrote about 40 chunks for two stages. The deposit has 18.

**Cause.** The archive's fetches share its link, and a deposit has no precedence. [The assumptions](../../docs/promises.md#what-all-of-them-assume) allow one disk if no second takes the step within its round.

**Fix.** While any stage's deposit is on its way, the archive asks for no result that a settled checkpoint on its disk covers.
Newer results do not yield: they are as irreplaceable as the deposit, which is of no use without them. A link that cannot carry those within the round, as in that story, falls under the assumption.

**Test.** `TestADepositGoesBeforeResultsThatACheckpointCovers`.
