# A lying member can bias a stage's average, or stop the stage

**Open.** LEAK

**Found by** a model reading [the project's records](../../docs/threat-model.md) (K44 to K46, K49 to K52, K60 to K62), and by the audit's `owners`.

## Closed

| | Cause | The rule now | Cost | Test |
| --- | --- | --- | --- | --- |
| K44: a small owner's false mean committed, in 2 of 9 runs of `owners` | The sums drew 16 chunks, and none of its slice. | They draw from every slice. | 70 bytes a slice in a member's last reports | `TestTheSumsFindASlightErrorOfAnOwnerOfOneChunk` |
| K46: false sums switched that check off for 64 steps | That saved retries. | The sums are always heard. | Such a member costs every step a retry. | `TestFalseResidualsCostOneRetryFrameNobodyAndHideNoLaterLie` |
| K60: an owner that sent NaN aborted every step | The same owners reduced again. | Others get its slices. | None | `TestAnOwnerThatSendsNaNsAbortsNoStep` |

The slices' chunks are added up only if every member has sketched the same ones. Any chunk may be all a silent member's, so a large stage would otherwise retry, by reckoning, one step in five.

## Open

Each test is marked as expected to fail. Revoke the key, and rewind.
K45, K46, K60, K61 and K62 need a second machine to repeat a peer's work, and so new messages. A rule against K49, K50, K51 or K52 would wrong an honest peer, or open another of them.

| | Why no rule closes it | Test |
| --- | --- | --- |
| K45: an owner falsifies its slices, and keeps silent in the sums or fits its own to the lie | It sees the others' parts before it must fix its own, so some gradient of its own always makes the lie true. Each slice would need a second owner. | `TestNoOwnerHalvesItsSlices` |
| K46: false sums abort late steps, and nobody is named | Only an owner has seen that member's part, and it is one word against another. | `TestFalseSumsAbortNoLateStep` |
| K49: wild activations beside one neighbour raise no alarm | That neighbour could [frame any sender](../231-two-words-for-an-alarm.md). | `TestWildActivationsBesideOneNeighbourSuspendTheirSender` |
| K50: plain averages have no guard | Any vector may be an honest input, and the first promise says that it counts. | `test_a_wild_vector_is_kept_out_of_a_plain_average` |
| K51: half of the voters commit a result that nobody else has seen, and peers take zeros if it is not finite | One of two must go on when the other hangs. Such a key could hand in zeros anyway. | `TestHalfOfTheVotersCannotCommitAResultThatIsNotFinite` |
| K52: two neighbours have an honest peer suspended | Asking for three moves K49 to two neighbours. | `TestTwoNeighboursFrameNobody` |
| K60: one of two members aborts every step | Nobody can say which digest is right. | `TestOneOfTwoMembersCannotAbortEveryStep` |
| K61: one key swallows the microbatches that are under way | It looks like a slow trainer. | `TestAPeerThatClaimsGreatSpeedSwallowsNothing` |
| K62: a liar beside one replica stops checkpoints | Nobody can say which state is right, unless the archive runs the script. | `TestALiarBesideOneReplicaStopsNoCheckpoints` |
