# Receipts that old disks had lost were not taken back from witnesses

**Fixed.** LOSS

**Found by** [reading](../603-attacking-the-arguments.md#two-bad-disks). The argument for [two bad disks](two-bad-disks.md) covers only a run with no witness left.

**How it showed.** Every coordinator's disk that has a receipt goes back. An archive or a peer shows that, and the run stops. Unless a newer disk was found, it went on only by giving those steps up.

**Cause.** A witness kept enough to show the loss, and too little to mend it.

**Fix.** [Witnesses keep their receipts and the records that steps rest on, and `recover` takes them back.](../690-witnesses-give-back.md)

**Tests.** `python/tests/test_recovery.py`, and `recovery_test.go` in `internal/test/endtoend`.
