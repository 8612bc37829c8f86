# A replica that hands in alone is believed

**Fixed** in production, by [the rule of two machines](../550-two-machines.md). WRONG

One machine's state is never settled or exported there (`TestALoneMembersWrongStateIsNeitherExportedNorGivenToANewcomer`). That its gradient counts [cannot be ended](../551-what-no-rule-can-end.md#a-gradient-that-one-machine-gets-wrong), and the marked test is gone. The rest of this file is from before that rule.

**Found by** a reviewer of [an earlier fix](vote-lost-with-leader.md).

**How it shows.** While no other replica is at work, a faulty one's gradients count. Once the results since the last agreed state are gone, its state is all that there is.

**What was mended.**
- [Its word is marked, overrules nobody, and is taken back by a tie](a-mishap-ties-for-ever.md).
- A copy used to make that word "agreed" at its first step. Now a state, its copies and all that is computed from them have a `word_step`, on disk and in each receipt, until two replicas have come to it apart.
  `export` says so. While the word can be recomputed, a replica and its copies are one voice, and tie with one that has done so
  (`TestACopyOfALoneReplicaDoesNotBearItOut`, `TestALoneReplicaAndItsCopyDoNotOutvoteOneThatHasRecomputed`, `TestTheMarkOfOneReplicasWordGoesWithItsState`).
- Returners and joiners recompute for as long as peers keep results: 96 steps, not 32 and 16. The last agreed state is kept for as long. Where trainers make the first weights, a joiner begins there
  (`TestOneReplicasWordIsRecomputedWhereThatCanBeDone`, `TestANewcomerThatCanMakeTheFirstWeightsCopiesNoWord`).
- A follower saves every step of a member that is alone, and the step waits for that vote (`TestAMemberThatIsAloneWaitsForTheVoteOfAFollower`). The audit's excuse of 26 steps is gone.
- The survivor of a tie was believed at once if its agreed state led nowhere. It now recomputes from the oldest state that leads on, its own or the archive's, which undoes any later mishap
  (`TestTheSurvivorOfATieRecomputesFromTheOldestStateThatLeadsOn`, `TestAPartyToATieRemembersWhichResultItLacks`).
- [A vote was lost in a restart](overtaken-vote-is-lost.md), and so was [the last agreed state](a-restart-deletes-the-last-agreed-state.md).
- The last agreed state was never kept if it had 256 MiB or more. It now is for up to 16 steps, while the results since are kept anyway, as when the second replica is away
  (`TestTheLastAgreedLargeStateIsKeptAndOfferedOnlyWhileTheResultsSinceAre`, `TestAReturnerWithOtherFirstWeightsIsNotGivenALoneReplicasMishap`).
  At first an archive's copy was offered too, which could cost a newcomer a large download in vain (`TestALargeAgreedStateThatTheLoneReplicaHasGivenUpIsNotOffered`).

**Cost.** A joiner of a stage of one downloads up to 96 results, and so gets in later. A faulty returner ties with a replica and its copies, where it was outvoted. A lone member's step waits for a follower's save. A lone replica has one more large state on its disk for those 16 steps. Protocol and format: `word_step`, `follows`, and a `.word` record.

**No fix is possible** for these four.
- *Its gradients.* Take a stage whose other replicas are away. In one run the replica applies an update rightly, and in another wrongly, under an optimizer for which that is the right update.
  States are opaque, so all messages are the same. The first run must go on, as a stage of one must, so the second does.
- *Its state, once a result is gone.* Nothing else leads to the present, and the same two runs cannot be told apart. To refuse the state loses the first run's steps. Disks are finite, so results must go some time:
  with a state of 256 MiB or more, peers keep only as many as weigh one state. The last of a stage to leave is such a case (`--story archive --seed 3302948 --heavy`).
- *The survivor of a tie* that cannot recompute, once the organiser has revoked the other side (`--story ties --seed 3300201 --target`, and 3302416 without). Swap which of the two is faulty,
  and the messages are the same. To refuse it would lose the true state in one run of the two. It is marked.
- *A revoked key's state*, where nothing else leads to the present. The organiser also revokes those who have only gone for good, so the same two runs cannot be told apart.
  Any state of another key, or any way by results, comes first, and `export` passes such a state over.

**Tried.** Electing no lone vote while another peer is placed in the stage: 38 of 200 `ties` stories then refused a sound replica.
Letting any replica without the mark tie with the copies: the one that they came from then did so by a mishap (`TestCopiesOutvoteTheReplicaThatTheyCameFromAndEachOther`).

Ending the slack for a long replay with its first step: a sound replica was refused before it could reload (`TestAReplicaThatHasRecomputedManyStepsIsGivenTheTimeToReload`).

**Test.** `TestNoGradientCountsOnWeightsThatNoSecondReplicaHasBorneOut`.

The simulator excuses only that replica's own saves, until its weights have been elected, loaded or archived.

**Left to try:** nothing but to move the limits of 96 and 16 steps, which spare volunteers' disks and lines. That would not remove them. [A case of its copies](copies-outvote-a-recomputed-replica.md) has a fix left.

## With checkpoints

[Checkpoints that the ledger names](../130-checkpoints-that-the-ledger-names.md) have replaced the words, dissents and followers' votes above, and their tests. A lone member now replays at each checkpoint,
which ends any mishap, and nobody loads its state before it has been alone for 96 steps. Any second replica or a computing archive is compared with it.
The first two of the four cases stay, for the same reasons: its gradients count meanwhile, and a fault that recurs is settled in the end.

## A second check

A model that wrote neither the code nor the proof has read both, after checkpoints came. It asked whether all that is left is a lone machine's memory, and the threat model's key that is alone. **Not quite.**

- *A fault that recurs* is. Both runs of the proof send the same messages, and so it is [an assumption](../../docs/promises.md#what-all-of-them-assume).
- *A mishap inside one update* is not. The proof's second run would come to other weights if it made that update again, so the two can be told apart. The member does so at the next checkpoint, and its gradients count until then.
  It could make each update twice before it hands in, for the room of a second state. That was not built, so this much stays open.
- *The 96 steps were the stage's, and not the key's.* One that took over from a lone member, or was alone for a moment in a pipeline with another lone stage, had its first checkpoint settled at once.
  Each key now serves its own time (`TestAKeyThatTakesOverFromALoneMemberIsNotBelievedSoonerForThat`). Lone keys that take turns are believed after 384 steps, or their results would fill the disks.

## Each update twice

The PyTorch wrappers now [make each update twice](../141-twice.md), which ends a mishap that does not recur (`test_twice.py`). The marked test stays, for a fault that does.

## A follower votes again

Beside a sound follower, 136 steps had committed on wrong weights (K28, W8, W31). A replica that keeps up with a lone member and hands nothing in now shows its sketch in its standing. The step waits for that until its deadline, and for good once the two have differed (`TestALoneMembersStepWaitsForTheVoteOfAFollower`).
The audit's `a_follower_stops_a_faulty_member` is back, and no step commits on wrong weights in it. The cost: each such step waits for the follower's update, and a faulty follower stops a sound member. A member with no second replica at all is still believed.
