# `recover` brought a refuted checkpoint back

**Found by** a model reading the code.

**It showed** in a test of the package: the stamp fell from 12 to 11, and witnesses refused the newer copy.

**Cause.** The stamp was the highest revision among the records that still existed.

**Fix.** Each write of a witnessed record also writes one key, whose revision is the stamp. Witnesses testify to it, so a disk that lacks only a deletion is known to be old.

**Test.** `TestEveryWayBackAgreesWithTheLedgerThatWasLost`.

**Cost.** One more put in those transactions.
