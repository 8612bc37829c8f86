# In a pipeline that 0.3.0 began, aborts still use samples up

**Open.** WRONG

**Found** by a model trying the known bugs on real processes. N42, N108.

**It shows** as samples that are never trained on, and as a mixture's rows that come early by the aborted and given-up steps. `status` and `history` count those from the upgrade on.

**Cause.** Its trainers go by `microbatches_before`. An older Python package may still be among them, and would read other samples than a neighbour that went by the place: [entry 1041](../1041-the-ledger-counts-the-data.md).

**A fix** would let an edition turn `by_place` on, from the place at which it begins. It was not built.

**Test.** `TestAnUpgradedPipelineTriesItsSamplesAgain` is marked.
