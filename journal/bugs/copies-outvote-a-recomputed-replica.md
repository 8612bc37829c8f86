# Copies of a lost replica's wrong state outvote one that has recomputed

**Fixed.** WRONG: only where no archive has the copied state. The rest is fixed.

**Found by** the simulator's sweep: `archive` 9920410 `--heavy`.

**How it showed.** A lone replica skips a step, saves, and is lost. One newcomer recomputes the true state, and trains a step alone. Two others copy the wrong state. In the next step they outvote it, and their gradients commit.

**Cause.** Copies may outvote [the replica that they came from](lone-replica-is-believed.md), and tie with any other that has recomputed. Whoever had trained since the copied step was taken for their giver.

**Fix, where an archive has the copied bytes.** It names their giver. A replica that is not that key, and has not those bytes, now ties with the copies, and all recompute.

**Tests.** `TestCopiesOfALostReplicasWordDoNotOutvoteOneThatHasRecomputedAndTrainedSince`, `TestOnlyAnArchiveShowsThatACopiedWordIsAnothers`.

**Cost.** If that replica is the faulty one, a step aborts in a tie, where it was outvoted.

**What failed.** To go by the giver that the copiers name changed nothing: a copy has that name only if it is to be compared with other savers' states.

**Left to try.** Keep the giver in each copy's record, which changes a format. It would have to be the first giver, through any chain of copies.

**Test**, expected to fail: `TestWithNoArchiveCopiesOfALostReplicaDoNotOutvoteOneThatHasRecomputed`.

## The fix

[Checkpoints that the ledger names](../130-checkpoints-that-the-ledger-names.md) have replaced all of the above. Nobody copies one replica's state before its stage has been alone for 96 steps, so newcomers replay from a settled checkpoint.

**Tests**, in place of those above: `TestALoneMembersCheckpointsSettleOnceItHasLongBeenAlone`, `TestAKeyThatHasNotTrainedComputesNothingAlone`.
