# A moved peer sits out more steps than it did

**Fixed.** Lost time, since checkpoints

**Found by** the audit's swarm `target-pipeline`, on each of three builds.

**How it shows.** A peer that is moved to another stage is `catching_up` for two or three steps, where the audit's rule excuses one. The averages are right.

**Cause.** It used to copy a member's save of the last step. It now loads the last checkpoint, and replays the results since. No step waited for a peer that gains on the steps by itself.

**Fix.** Its second step expects it, if it can catch up within 5 s. A state that takes longer still costs the peer as many steps as its fetch lasts, and no step waits for that.

**Test.** `TestAStepThatCanDoWithoutAJoinerWaitsOnlyForAQuickMove`. In one run of `scripts/checks/audit/run target-pipeline`, the rule held that had failed twice just before. That run failed otherwise: no kill hit a guest that had slices, so one trial showed nothing.
