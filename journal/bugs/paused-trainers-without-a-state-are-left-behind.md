# A stage without a state went on without its paused trainers, which had the only weights

**Fixed.** LOSS

**Found by** a reviewer of [an earlier fix](skip-strands-trainers-without-a-state.md).

**How it showed.** In the conductor's harness, without microbatches, the trainers of one stage handed in nothing while another stage made 20 steps. Their stage skipped to that one's step, and was given its peers.
A pause does that, and so does a stage that is 20 times slower. One key's claim of a state also made a lagging stage skip. Trainers without a state must go through every step, and results
are kept for 96 at most, so they would have been told `gone`. That last part is read from the API, and was not run.

**Cause.** [A trainer that does nothing](stage-without-trainers-stops-the-pipeline.md) was taken for one that can catch up later.

**Fix.** A trainer that names no state keeps counting while its peer is there and its stage has not gone on without it. Its stage skips nothing meanwhile.

**Tests.** `TestAStageWithoutAStateWaitsForItsTrainersWhileTheirPeersAreThere` and `TestOneKeysStateMakesNoStageSkipWhoseOtherTrainersHaveNone`.
`TestAStageThatOnlyAveragesIsGivenOthersWhenItsTrainersAreGone` demanded the skip of a stage without a state. Its peers now report one, and its assertions are the same.

**Cost.** If such trainers are gone for good and their peers live on, their stage waits until those are stopped or revoked. The other stages go on.
A stage still goes on if the peers themselves fall silent, if another trainer works there, or if it is part of a pipeline: see [the open bug](missed-commit-is-lost.md).
