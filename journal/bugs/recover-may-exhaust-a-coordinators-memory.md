# `recover` could exhaust a coordinator's memory

**Found by** a model reading the code.

**It showed** by measurement: a decoded receipt takes four times its size, and an archive offers 256 MB.

**Cause.** Every coordinator held all offered receipts decoded. The accounts and the history then read them all at once.

**Fix.** They go to a file in the coordinator's folder, and are read one at a time. Accounts and history read them in pages.

**Test.** None in the suite yet.

**Cost.** As much disk as is offered, until the doubt ends.
