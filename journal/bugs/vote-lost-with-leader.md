# A sound replica's vote was lost with its leader

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

**How it showed.** A sound replica handed in, the leader changed, and the replica was cut off. A faulty one then committed alone, and its weights could be elected.

**Cause.** The ballot was only in the leader's memory. And a successor took a peer for no witness if the last step had gone without it.

**Fix.** The round record has the step's votes, as one sketch and a list of voters for each camp. A new camp is written at once, and a successor counts the record under whatever plan.
Every seat that it has not heard is a witness.

**Tests.** `TestASoundReplicasVoteOutlivesItsLeader` and `TestAReplicaThatASuccessorHasNotHeardMayHaveVoted`. The simulator's judge holds a receipt against every vote that an earlier leader had a second to record.

**Cost.** One more write to the ledger in each step that has sketches, and a field in the record. A vote whose write was under way when its leader died is lost, like one that never arrived. The other replica's sketch is then only a lone one.

**Attacked** by somebody else, by reading: nobody is told that a vote has counted, and a successor cannot tell one whose write was lost from one that was never sent. What is left is [a lone replica's word](lone-replica-is-believed.md).
