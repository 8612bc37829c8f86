# A peer that has moved and restarted can make a pipeline roll back to the wrong step

**Fixed.** LOSS: only when a stage has lost steps, and a second stage a result too

**Found by** a developer, reading [an earlier fix](a-moved-peer-hides-a-replayed-result.md). A scripted test shows it. No run has.

**How it shows.** A pipeline rolls back to the newest step that every stage can make from the results that the peers list. A peer that has moved and then restarted lists its old stage's as its present stage's.

- If it has the old stage's only copy, the step on offer is earlier than need be. That takes the organiser's word, and the files of the steps that are given up are set aside.
- If nobody has the present stage's result of that step, the step is one that this stage cannot make. By reading, that rollback may come unasked. The stage then stalls, and the organiser is offered a second one,
  which goes further back than a right first one if the others have thinned their files meanwhile.

No weights become wrong, as a result is asked for and checked by its receipt's digest. The stalled stage's own trainers [still find such a result](a-moved-peers-results-are-not-found.md).

**Cause.** A result's file names its step, but not its stage, and the list has no digests.

**What is fixed.** With no restart, a peer did the same with the results that it had replayed before it moved. It now notes their stage
(`TestAResultThatAPeerReplayedBeforeItMovedCountsForItsOwnStage`). That costs nothing.

**Left to try.** Name the stage in the file, which changes a format. Or list digests, for the conductor to compare with the receipts, which changes the protocol. Neither was built, as the bug was found after both had been frozen.
A peer could also read the receipts itself. But it would need up to 128 for each stage in every stall, and has no way to put the offer off until it has them.

**Test**, expected to fail: `TestAResultThatAMovedPeerHasFromBeforeARestartCountsForItsOwnStage`.

## The fix

[Checkpoints that the ledger names](../130-checkpoints-that-the-ledger-names.md) have replaced all of the above. A rollback goes by how far each disk's checkpoint leads, and only a result with its receipt's digest extends that.

**Tests**, in place of those above: `TestAResultOfAnotherStageExtendsNoSpan`, `TestAPipelineGoesBackToAStepThatEveryStageCanReach`.
