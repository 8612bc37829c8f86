# With no coordinator running, `export` refuses a sound state that rests on one volunteer's word

**Fixed.** PROMISE: the cost of [a fix for a wrong model](export-misses-a-tie.md)

**Found by** a tester of the archive's fixes, on real processes.

**How it shows.** A run with a stage of one ends with no fault, and its coordinators are shut down. `export` fails until one is started, or it is given `--trust archive`.
It was to work without the coordinators, and only warn that it cannot ask them ([promise 73](../140-checking-checkpoints.md#the-promises)).

**Tests.** `TestALoneReplicasModelIsExportedWithNoCoordinator` is expected to fail.

**Why no fix is possible.** The archive's folder is the same whether or not a tie or a revocation took that word back after the archive had stopped. An export that passes the one passes the other, and writes weights that the run has rejected.
`TestAnExportWithNoCoordinatorPassesOverAStateThatATieTookBackWhileTheArchiveWasOff` shows that case. A warning was tried, and left the wrong weights in the folder.

## The fix

[Checkpoints that the ledger names](../130-checkpoints-that-the-ledger-names.md) have replaced all of the above. No tie takes a checkpoint back, and its sealed record lies beside its files, so `--trust` is gone.

**Tests**, in place of those above: `TestALoneReplicasModelIsExportedWithNoCoordinator`.
