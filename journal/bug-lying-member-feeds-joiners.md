# One lying member can give joiners and the export other weights

**Open.** WRONG, SECURITY

**How it showed.** Where no two honest replicas save the same bytes, a member that offered other weights with the right sketch could be the one whom a joiner or the archive copied.

**Cause.** A trainer's sketch is a fixed projection, so any weights can be bent to fit it.

**What was mended.** Two keys' bytes are preferred, and [revoking a key takes its word back](bug-revoked-keys-state-stays.md). A sketch under a later seed was thought impossible,
as no trainer can make one of a state that it has left. But its peer has the file. Whoever has fetched one key's bytes now draws a seed and sketches the file's tensors,
and up to three other savers of that step sketch theirs. If two agree against it, it is dropped, its giver is named in the log, and that fetcher takes others' states.
A step that others have saved too is offered first. Comparing sampled ranges would not do: one wrong weight is enough.
At first a forger could still choose the optimizer's settings, and under plain SGD every bias and norm. Those are now compared too, the settings to seven digits
(`TestSettingsAreAlikeOnlyIfTheyDifferByRounding`, `TestSettingsCanShowAForgeryButHideNone`). Where replicas have settings of their own, a fetch can wait a minute for a saver that does not answer.

**Tests.** `TestOneMembersForgeryReachesNeitherAJoinerNorTheExport`, `TestBytesAreForgedOnlyIfTwoOtherSaversAgreeAgainstThem`, `TestAPeersWordAgainstAForgerCountsOnlyForItself`,
`TestAStepThatNobodyElseHasSavedIsNoWayAroundAProbe`, `TestStatesAreAlikeOnlyIfTheyDifferByRoundingOrStatistics`.

**Cost.** Among unlike machines, each fetch of a state ends with a read of it on up to four peers, and about a second of waiting. The savers keep that step while it is fetched. Protocol: probes.

**No fix is possible** with fewer than two honest savers. One member saves X and another Y, both under the same sketch. Swap which of them lies, and all messages are the same.
To take neither would let one key keep everybody out of a stage of two, and its model from being exported.
Nor is there one for what honest replicas may differ in: running statistics, settings that each has its own of, anything within the tolerance, and bytes of an unknown format.
A vector that has no optimizer state and is not named as a weight or bias may be such a statistic, as far as a peer can tell.

**What could still be done.** A step that only the giver has saved, as in a large stage between two regular saves, is taken by an archive, a stuck peer, or one that has drifted and is offered no other.
The others could be asked to save their next step in its place. A lone member that is tied, and has deleted its agreed state, is given the other party's on that key's word: receipts could name its digest.
An archive [does without a saver that is silent or slow](bug-a-pause-lets-a-forgery-through.md). The simulator makes no probes, so only scripted tests and two on real processes hold them.

**Test.** `TestOneMembersBytesAreNotCopiedWhileAnotherMemberHasOthers`.
