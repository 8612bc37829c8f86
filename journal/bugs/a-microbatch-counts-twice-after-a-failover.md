# A third stage counted microbatches twice after a reboot of the leader and two peers

**Fixed.** WRONG

**Found by** a tester of [the fix for numbers that jump](microbatch-numbers-jump.md), which caused it.

**How it showed.** The leader and a peer of each of the first two stages restarted amid a step. The new leader dealt from 0 again, the third stage counted 60 numbers twice, and the step committed.

**Cause.** The new leader asked only the first two stages for their highest number, and both had forgotten it.

**Fix.** It hears all stages, and waits for each up to the first whose peers have all run since an earlier step. A peer's number now includes those that came round a ring.

**Tests.** `TestANewDealerRepeatsNoNumberThatARestartedPeerHasForgotten` and `TestANewDealerNeedsNoLaterStageIfTheFirstHasForgottenNothing`.

**Cost.** Two fields of a shift. [Two rarer ways to a repeated number](a-late-activation-counts-twice.md) are left.

**What failed.** Nothing.
