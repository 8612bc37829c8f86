# A stage that lagged was given no newcomers, and lost its weights with its last peer

**Fixed.** LOSS

**How it showed.** Without microbatches, a slower stage fell over 20 steps behind. From then on all newcomers went elsewhere, and it shrank to nobody.

**Cause.** A plan begins at one step in all stages, beyond the foremost. So placement refused to send anybody to a stage that would keep them waiting so long.

**Fix.** A lagging stage that is *short*, with under three peers or under half of the mean, is given newcomers and peers of the stages ahead.
It then aborts its steps up to that plan (`skipToPlan`), so they are seated while its holders are still there.
A first step for each stage would skip nothing, but every reader of a plan counts on there being one. To hold the other stages back would make all as slow as the slowest.

**Tests.** `TestALaggingStageGetsNewcomersBeforeItsLastPeerLeaves`, and `TestNobodyIsSentToAStageThatIsOutOfStepUnlessItIsShortOfPeers`.
That one replaces a test which demanded that a lagging stage of two be left so. It keeps all its cases, for a stage of three.

**Cost.** The stage makes no updates in the steps that it skips, so it has had fewer than its step's number says. Each has a receipt that says why.
This gives up the promise that no plan moves a peer between stages that are over 20 steps apart. In one storm a stage aborted 83 steps in a row.
A stage without states skips nothing, so a peer that is moved to it waits. That took 82 s in the audit's `guests-apart`, which allows 60 and failed.

**Attacked** by somebody else: the skip [stranded trainers without a state](bug-skip-strands-trainers-without-a-state.md). The replaced test fails when the rule is loosened or tightened, but none had the half of the mean: `TestALaggingStageWithUnderHalfOfTheMeanIsGivenNewcomers` does.
