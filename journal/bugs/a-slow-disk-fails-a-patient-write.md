# A write to the ledger gave up after 7 s, however long its caller allowed

**Fixed.** FLAKY

**Found by** two runs of the suite under load, in which `TestReceiptsThatGoTogetherAreAllStoredOrNone` failed (K110).

**How it showed.** The write of 1,024 receipts ended with "request timed out", though its caller allowed a minute.

**Cause.** etcd gives every proposal 5 s and two election timeouts, and that cannot be set. The first guess was that so large a transaction is quadratic.
A profile showed 0.2 s under the race detector, so any stall of 7 s will do, in any of the ledger's writes.

**Fix.** `store.Try` proposes again when etcd says that the leader and its majority were only slow. The caller's context and a change of leader are its only limits.
The one write that is not safe to repeat gives up after 3 s, as before.

**Test.** `TestAWriteWaitsForAStalledDiskForAsLongAsItsCallerAllows` stalls the database, and failed with the same error. The test that was flaky is unchanged, and passed 27 of 27 runs with six at once on one core.

**Cost.** None. A leader's own writes have a limit of 3 s, and were repeated already.
