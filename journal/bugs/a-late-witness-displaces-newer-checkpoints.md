# A late witness displaced newer checkpoints and editions

**Fixed.** LOSS, WRONG

**Found** by a model testing `recover` from outside, after [entry 1000](../1000-a-ledger-in-doubt-only-listens.md) had suspected it.

**It showed** if an old disk has passed its roll call and trained on, and the only witness of many lost commands then returns. After 150 such commands, `recover` deleted a checkpoint that was made since. If both branches have published an edition 2, that number then names other code than the one that trained its steps.

**Cause.** A roll call begins no new lineage, so stamps count two branches. `wayback.Choose` took the higher for the newer, and all checkpoints and editions came from that one.

**Fix.** Within a lineage, [the source that has trained further is the newer](../1171-late-witnesses.md). A copy that 0.3.0 made does not say how far that was, and still goes by its stamp.

**Tests.** `TestALateWitnessLeavesTheCheckpointsThatWereMadeSince`, `TestTheBranchThatHasTrainedOnIsTheNewerInAnyOrderOfWitnesses`.

**Cost.** One number in each inventory.
