# The first coordinator's old disk is believed while it is alone

**Open.** LOSS

**Found by** a model reading [the project's records](../06-the-ledger.md) (K4).

**How it shows.** Two of three coordinators have joined, and commit. The second goes down, and the first comes back on an image from when it was alone. The third then joins it, and they go on with no receipts.

**Not tried yet.** Commit no step of a run for three until all three have joined. The first steps would wait for that.

**Test.** `TestAFoundersOldDiskLosesNoReceipt` is expected to fail.
