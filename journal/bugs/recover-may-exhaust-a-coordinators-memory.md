# `recover` could exhaust a coordinator's memory

**Found by** a model reading the code.

**It showed** by measurement: a decoded receipt takes four times its size, and an archive offers 256 MB.

**Cause.** Every coordinator held all offered receipts decoded. The accounts and the history then read them all at once.

**Fix.** They go to a file in the coordinator's folder, and are read one at a time. They are stored in transactions of 32 KB, as etcd holds its last thousand in memory. Accounts and history read them in pages.

**Test.** `TestARecoveryAndItsAccountsHandleFewReceiptsAtOnce`. On real processes, an archive gave 50,144 receipts of 80 members back, 256 MB in all. The coordinator's own memory peaked at 364 MB, and at 772 MB with transactions of 1 MB. With the database's mapped pages, which the system can drop, it was 1,006 MB. Each was measured once.

**Cost.** As much disk as is offered, until the doubt ends.
