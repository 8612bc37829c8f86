# A late witness displaces newer checkpoints and editions

**Open.** LOSS, WRONG

**Found** by a model testing `recover` from outside, after [entry 1000](../1000-a-ledger-in-doubt-only-listens.md) had suspected it.

**It shows** if an old disk has passed its roll call and trained on, and the only witness of many lost commands then returns. After 150 such commands, `recover` deleted a checkpoint that was made since. If both branches have published an edition 2, that number then names other code than the one that trained its steps.

**Cause.** A roll call begins no new lineage, so stamps count two branches. `wayback.Choose` takes the higher for the newer, and all checkpoints and editions come from that one.

**A fix** needs a new lineage whenever an unproved disk goes on. To keep every checkpoint instead would revive refuted ones. It was not built.

**Test.** `TestALateWitnessLeavesTheCheckpointsThatWereMadeSince` is marked.
