# The first coordinator's old disk was believed while it was alone

**Fixed.** LOSS

**Found by** a model reading [the project's records](../06-the-ledger.md) (K4).

**How it showed.** Two of three coordinators had joined, and committed. The second went down, and the first came back on an image from when it was alone. The third then joined it, and they went on with no receipts.

**Cause.** A majority could begin a run, so one founder could begin it twice.

**Fix.** A run that was created or restored begins only once all of three, or four of five, have joined. Two such beginnings share a second disk. From its first term on, a majority does as before.

**Test.** `TestAFoundersOldDiskLosesNoReceipt`.

**Cost.** With two machines of three, a run begins only after one start with `--force`.
