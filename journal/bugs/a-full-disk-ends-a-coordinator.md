# A coordinator whose disk had been full stayed down

**Fixed.** CRASH

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The disk filled, and the supervisor [started the worker again](a-full-disk-panics-a-coordinator.md). That could not write its certificate, and both exited. Without systemd, a run of one coordinator then stood for good.

**Cause.** Any error in opening the ledger was taken for a mistake of the operator's, which no waiting ends.

**Fix.** For lack of space it says so once a minute, and tries again each second. A `--force` that it could not yet use still holds.

**Test.** `TestACoordinatorThatStartsOnAFullDiskGoesOnOnceThereIsRoom`.

**Cost.** A start on a full disk no longer fails, so only the log and `/readyz` show it.
