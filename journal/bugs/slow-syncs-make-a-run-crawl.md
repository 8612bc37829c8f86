# With syncs of 2 s, a run crawls

**Open.** MINOR

**Found by** rerunning the case of [a coordinator that committed nothing](a-slow-ledger-disk-commits-nothing.md), after its fix.

**How it shows.** Each sync of a lone coordinator's disk takes 2 s. A write to the ledger then took 14 s, and two steps about 45.

**Cause.** etcd syncs its database twice in every 100 ms, and holds a lock against readers and writers meanwhile.

**Fix.** None yet. A longer `BackendBatchInterval` has not been tried.

**Test.** None, as it needs a real etcd in real time.
