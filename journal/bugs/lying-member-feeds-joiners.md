# One lying member can give joiners and the export other weights

**Fixed.** WRONG, SECURITY

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** Where no two honest replicas save the same bytes, a member that offered other weights with the right sketch could be the one whom a joiner or the archive copied.

**Cause.** A trainer's sketch is a fixed projection, so any weights can be bent to fit it.

**What was mended.** Two keys' bytes are preferred, and [revoking a key takes its word back](revoked-keys-state-stays.md). A sketch under a later seed was thought impossible,
as no trainer can make one of a state that it has left. But its peer has the file. Whoever has fetched one key's bytes now draws a seed and sketches the file's tensors,
and up to three other savers of that step sketch theirs. If two agree against it, it is dropped, its giver is named in the log, and that fetcher takes others' states.
A step that others have saved too is offered first. Comparing sampled ranges would not do: one wrong weight is enough.
At first a forger could still choose the optimizer's settings, and under plain SGD every bias and norm. Those are now compared too, the settings to seven digits
(`TestSettingsAreAlikeOnlyIfTheyDifferByRounding`, `TestSettingsCanShowAForgeryButHideNone`). Where replicas have settings of their own, a fetch can wait a minute for a saver that does not answer.

A step that only the giver had saved, as between two regular saves of a large state, was still taken by an archive, a stuck peer or a drifted one. It is now offered to nobody
while two other members answer and could save (`TestNobodyIsGivenAStepThatOnlyItsGiverHasSavedWhileOthersCanSave`). A stuck or drifted peer then has all members asked for their states, and an archive waits for the next regular one.
If those two have lost their trainers but their peers run on, that one state waits until a trainer is back or one of those peers is stopped.
An archive [now goes on comparing](an-archive-gives-its-comparison-up.md) when savers are silent or slow.

**Tests.** `TestOneMembersForgeryReachesNeitherAJoinerNorTheExport`, `TestBytesAreForgedOnlyIfTwoOtherSaversAgreeAgainstThem`, `TestAPeersWordAgainstAForgerCountsOnlyForItself`,
`TestAStepThatNobodyElseHasSavedIsNoWayAroundAProbe`, `TestStatesAreAlikeOnlyIfTheyDifferByRoundingOrStatistics`.

**Cost.** Among unlike machines, each fetch of a state ends with a read of it on up to four peers, and about a second of waiting. The savers keep that step while it is fetched. Protocol: probes.

**No fix is possible** with fewer than two honest savers. One member saves X and another Y, both under the same sketch. Swap which of them lies, and all messages are the same.
To take neither would let one key keep everybody out of a stage of two, and its model from being exported.
Nor is there one for what honest replicas may differ in: running statistics, settings that each has its own of, anything within the tolerance, and bytes of an unknown format.
A vector that has no optimizer state and is not named as a weight or bias may be such a statistic, as far as a peer can tell.

**What failed: to take neither.** A member of a stage of two can stall it anyway, by a tie. So we had every fetcher probe there too, and drop a state that its only other saver contradicts. On real processes:

| The two members' saves | The joiner |
| --- | --- |
| are alike | is in after 1.1 s |
| differ in a matrix | has dropped seven copies after 30 s, and has no state |
| are of a step that only the forger has saved | loads the forgery after 3.8 s |

The second row is also what a peer sees of two honest trainers that each keep a matrix of their own. Their stage could never get a third member. By reading, the liar would not be stopped either:
the honest member reloads from it within 64 steps if they round differently, and is then itself the only other saver. So the change was dropped.

**A tied lone member** that has no agreed state left is given the other party's, on that key's word. We built the fix that suggests itself: the first receipt that is not agreed
named each member's last agreed bytes, and a tied member took no others from a key that had not trained. 400 seeds of `ties --heavy` passed, but it stops nobody. A liar need only be a member
for one step, with the sketch that the receipts show, and the bytes that it then names are its own. To name only the lone member's bytes would strand every honest returner that rounds differently.
That is the case of two savers again, so the change was dropped. It would also have left a tie standing whose true state only a bystander has.

**What stays besides** is that same case, as [a pause, a restart or a single other saver no longer helps a forger](a-pause-offers-an-unchecked-state.md). The second honest member has then been silent for 30 s, saves nothing, or has stood still for a minute without saving that step.
An archive that is itself away has [a gap of its own](an-absent-archive-keeps-a-state-unchecked.md).
To wait for that member longer would keep the last state of a run from its archive whenever a member has died.
The simulator makes no probes, so only scripted tests and four on real processes hold them.

**Tests.** `TestOneMembersBytesAreNotCopiedWhileAnotherMemberHasOthers`, `TestATiedMemberIsNotGivenTheOtherPartysBytesOnThatOnesWord`.
`TestAForgersStatesDisplaceNoTrueOneThatItHadGivenTheArchive` is expected to fail too. With one honest saver, all that the archive has may be from the forger, and nothing tells which of those is true.

**A drifted replica** can be given one key's bytes though two keys have saved a later step alike (`lies` 8160004212). It takes only a state that is known to be close to the reference, which a saver learns from the next receipt.
If it asks before the savers have said so, it is offered the step before. There all three savers' bytes differed, and the forger's were chosen. That offer asks for a probe, which the simulator does not make,
so it should need a state that is no safetensors file. That was not tried on real processes.
We let two keys' bytes take the place of a fetch that has begun, but the forgery was loaded all the same. It would also let a liar restart such fetches, by claiming and disclaiming others' bytes.
`TestADriftedReplicaIsNotGivenOneKeysStateJustBeforeTwoKeysIsKnownToBeClose` is expected to fail.

**A forger with a second key** is its own witness (`lies` 8160019432 `--target --heavy`). It loses its disk, is admitted with a new key, and forges the same step again while its old key still has a seat.
The archive takes that for two keys' word. This is [the limit that the threat model states](../../docs/threat-model.md): nothing that a peer shows ties two keys to one owner. No fix was tried, and none is possible:
two honest volunteers who save the same bytes send the very same messages. To ask that both answer at once would not help, as one owner can run both keys.
`TestAForgerThatComesBackWithANewKeyIsNotItsOwnSecondWitness` is expected to fail.

**Left to try:** one part, the drifted replica. Where no probe can read the state, it could be made to wait a step for two keys' bytes before it takes one key's. That would cost it that step whenever its stage's machines all round differently.
For fewer than two honest savers, and for a second key, nothing is left.

## The fix

[Checkpoints that the ledger names](../130-checkpoints-that-the-ledger-names.md) have replaced all of the above. No key's file is named before a second key has compared it with its own. What two keys can do together, and one that is alone in its stage, is in [the threat model](../../docs/threat-model.md).

**Tests**, in place of those above: `TestOneMembersForgeryReachesNeitherAJoinerNorTheExport`, `TestOneLiarOfThreeNeitherStopsCheckpointsNorGetsIntoOne`.
