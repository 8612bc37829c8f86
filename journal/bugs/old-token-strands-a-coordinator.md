# An old token stranded a coordinator with an empty disk

**Fixed.** HANG

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

After a restore, a coordinator whose token named only retired ones had nobody to ask, and the restored run did not know it.

**Fix.** While a restored run lacks coordinators, its founder calls those that the backup names. Only one that has no ledger and finds none heeds that, so
[trying a backup out](trial-restore-harms-the-run.md) disturbs no running coordinator. Members were called already.

**Test.** `TestARestoredRunFindsACoordinatorWithAnOldToken`.

**Cost.** One optional field in `coordinator.json`. A coordinator at a new address still needs a token that names one that is there: neither knows of the other.

**Attacked** by somebody else: a trial of a backup [did take](trial-restore-harms-the-run.md) a live coordinator whose disk was empty.
