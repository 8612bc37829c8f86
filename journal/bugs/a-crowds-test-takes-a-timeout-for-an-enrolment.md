# The crowd's test took a timeout for an enrolment

**Fixed.** FLAKY

**Found by** a run of the suite beside other load: `TestEveryCallOfACrowdIsAnsweredThroughALeadersDeath` panicked, and took the ledger's other tests with it.

**Cause.** `peer.Enrol` returns no credentials and no error if its context ends. The test counted that as an answer. It then used the missing credentials or, in the failover, passed with no answer at all.

**Fix.** The test takes it for the timeout that it is, as with its other calls.
