# A plain `resize` readmitted shed coordinators

**Found by** a model reading the code.

**It showed** in a test of the package: after `resize 3 --without d`, a plain `resize 3` made `d` welcome as a fourth.

**Cause.** Any command that did not shrink the run emptied the list.

**Fix.** Only one that leaves room for another coordinator does.

**Test.** The test of shrinking in `internal/ledger/council_test.go`.

**Cost.** None.
