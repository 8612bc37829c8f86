# A leader whose first port was cut kept the lead, and stopped the run

**Fixed.** HANG

**Found by** the review of `394f3b0`.

**Cause.** Only the ledger's port decided who leads.

**Fix.** Every follower peeks at the leader's first port several times a second. A leader that hears a voter on the ledger's port, but has had no peek from it for about 7 s, resigns
(`coordinator/isolation.go`). If it still hears peers, it waits twice as long each time, so that the lead settles where no coordinator is reached by all.
A follower also dials the leader afresh after 4 s of silence, rather than wait for TCP's next try after a long cut.

**Tests.** `TestALeaderThatOnlyTheLedgerReachesPassesTheLeadOn`, which needs network namespaces, and `TestWhenALeaderThatIsNotReachedResigns`.

**Cost.** A cut of the first port between two coordinators now costs a failover, even if the peers would have done without.

**Attacked** by somebody else: read for a sound leader that would resign, with slow links or a follower that is starting, and found none.
