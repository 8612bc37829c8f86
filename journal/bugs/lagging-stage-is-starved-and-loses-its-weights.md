# A stage that lagged was given no newcomers, and lost its weights with its last peer

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

**How it showed.** Without microbatches, a slower stage fell over 20 steps behind. From then on all newcomers went elsewhere, and it shrank to nobody.

**Cause.** A plan begins at one step in all stages, beyond the foremost. So placement refused to send anybody to a stage that would keep them waiting so long.

**Fix.** A lagging stage that is *short*, with under three peers or under half of the mean, is given newcomers. Their plan begins there at its next step.
The first fix had the stage abort its steps up to their plan, which was [a bug of its own](lagging-stage-skips-steps.md).

**Tests.** `TestALaggingStageGetsNewcomersBeforeItsLastPeerLeaves`, `TestALaggingStageWithUnderHalfOfTheMeanIsGivenNewcomers` and `TestNobodyIsSentToAStageThatIsOutOfStepUnlessItIsShortOfPeers`.
The last replaces a test which demanded that a lagging stage of two be left so. It keeps all its cases, for a stage of three.

**Attacked** by somebody else: the skip [stranded trainers without a state](skip-strands-trainers-without-a-state.md). The replaced test fails when the rule is loosened or tightened.
