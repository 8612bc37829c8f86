# The first coordinator's old disk is believed while it is alone

**Open.** LOSS

**Found by** a model reading [the project's records](../06-the-ledger.md) (K4).

**How it shows.** Until a second coordinator has joined, receipts are on one disk. If that comes back old, the next coordinator copies it.

**Not tried yet.** Commit no step of a run for three until two vote. The first steps would wait for that.

**Test.** None.
