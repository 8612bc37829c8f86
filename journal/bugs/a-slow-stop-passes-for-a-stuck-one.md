# A damaged coordinator that was slow to stop ended its process

**Fixed.** CRASH

**Found by** a full run of the tests on a busy machine, once.

**How it showed.** The ledger's tests ended with the panic that is meant for an etcd which a damaged page has left stuck. That member's pages were sound: its records only differed from the leader's.

**Cause.** A member in quarantine was given 8 s to stop. It first takes up to 1 s to hand the lead on, and etcd then ends its calls for the others' versions, which take up to 7 s each and cannot be cancelled.
That is from reading: the failed run left no record of what its stop was waiting for.

**Fix.** It is given 40 s, which covers four silent members.

**Tests.** `TestADamagedMemberThatIsOnlySlowToStopDoesNotEndItsProcess`.

**Cost.** A member that really is stuck restarts 32 s later. It answers nobody meanwhile, as before. The audit waits 60 s for such a member, which leaves it about 10 s to spare; it was not run again.
