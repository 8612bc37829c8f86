# A peer that has yet to move cannot own for its new stage

**Open.** MINOR

**Found by** the audit's `guests-apart`, in one step of three runs.

**How it shows.** Stages pass no microbatches, and only two peers can be dialled. One is paused. A step aborts, as "no peer can aggregate", though the other is sound. The next commits once the first is back.

**Cause.** From that step on, a plan puts the sound one into the stage that had borrowed it. But it has 17 steps to finish in a stage that lags. With a seat in the new stage it can be no guest there, and it follows only one schedule besides its duties.

**Not tried.** A seat that is served as a duty until its peer arrives. Peers and the simulator's judge both take a guest for one without a seat, so it changes the protocol.

**Test**, marked as expected to fail: `TestAPeerThatIsYetToMoveOwnsForItsNewStageIfNobodyElseCan`.
