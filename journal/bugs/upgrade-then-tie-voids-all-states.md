# After an upgrade, one mishap took back every state of the run

**Fixed.** HANG

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Two replicas had agreed for 120 steps on `394f3b0`. One erred while it replayed on the new build, so step 121 was a tie. Both were sent back to step 0, whose results were gone,
`export` found no model, and `rollback` offered to give up all 120 steps.

**Cause.** A tie takes back all since the last agreed step, and that release's receipts name none.

**Fix.** The first receipts after an older release's take the step before its last for the agreed one.

**Test.** `TestATieTakesBackNothingThatAnOlderReleaseHasVouchedFor`.

**Cost.** What a lone replica vouched for under the older release is not taken back, as it was not then.
