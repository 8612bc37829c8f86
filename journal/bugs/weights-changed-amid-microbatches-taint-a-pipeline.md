# The other stages applied the microbatches of a replica whose weights changed amid them

**Fixed.** WRONG

**Found by** a tester of [the fix for dead replicas](dead-replica-taints-a-pipeline.md), on real processes.

**How it showed.** One weight of a PyTorch replica was changed during `Stage.step()`. It left its own gradient out, but the stage before applied one that was off by 160 to 210 times its norm.

**Cause.** The replica found the change, reloaded, and told nobody. Both sketches that it showed were of the true weights.

**Fix.** Before it reloads, a replica that has done a task in the step shows a sketch that is like no other, with an idle `pipeline` request. That returns once the ledger has the sketch.
The step then aborts, as for any replica that worked on other weights.

**What lost.** To hand in with that sketch would be a vote, and would tie a stage of two. The true sketch of the changed weights may be within the tolerance.

**Test.** `test_nothing_counts_of_a_replica_whose_weights_change_amid_its_microbatches`.

**Cost.** The step, and two steps of probation. A trainer that [died before it had checked](changed-replica-dies-unchecked.md) was fixed later, and since then `Stage` [needs no abort](../661-a-stage-that-repairs.md#weights-that-change-amid-a-step).
