# Receipts that old disks have lost are not taken back from witnesses

**Open.** LOSS

**Found by** [reading](../603-attacking-the-arguments.md#two-bad-disks). The argument for [two bad disks](two-bad-disks.md) covers only a run with no witness left.

**How it shows.** Every coordinator's disk that has a receipt goes back. An archive or a peer shows that, and the run stops. Unless a newer disk is found, it goes on only by giving those steps up.

**Not built.** [Plans, deals and checkpoints would have to come back too](../541-the-archive-is-a-witness.md#options).

**Test.** `TestOldImagesWaitForTheArchiveAndItShowsThemUp` shows the stop.
