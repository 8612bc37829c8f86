# A restart could delete the last agreed state

**Fixed.** WRONG

**Found by** a developer, who traced why [a lone replica](lone-replica-is-believed.md) in `beginning` 8157200401 `--heavy` had lost the first weights.

**How it showed.** A lone replica with wrong weights restarted, and deleted the run's first weights as spare. A returner then had nothing to recompute from, and copied the wrong state.

**Cause.** Advice answers a peer's latest report from a census that is up to 100 ms older. That census had counted the peer before it had read its disk. So it wanted none of those states, and all but the newest two were spare. It could happen to a state of any size.

**Fix.** A state that the census has not counted is never spare.

**Tests.** `TestNoSnapshotIsSpareBeforeACensusHasCountedIt`, `TestAReturnerWithOtherFirstWeightsIsNotGivenALoneReplicasMishap`.

**Cost.** Such a state goes one census later.
