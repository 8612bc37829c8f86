# An old disk revived a withdrawn invite

**Found by** a model testing old disks from outside.

**It showed** with a disk that lacked only a `revoke --and-its-invite --and-its-credit`. It passed the roll call with every witness there, and the invite enrolled again.

**Cause.** No testimony counted withdrawals.

**Fix.** That of an inventory does.

**Test.** `TestEveryWayBackAgreesWithTheLedgerThatWasLost`.

**Cost.** A few bytes a report.
