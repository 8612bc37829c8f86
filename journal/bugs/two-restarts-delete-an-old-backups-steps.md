# An archive that was restarted twice deleted an old backup's results

**Fixed.** LOSS

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The ledger's oldest receipt lay between a backup's state and its step. One start moved that state to `set-aside/too-old`, and the next deleted the results after it. A restore had to give up 8 steps.

**Cause.** With no state before a backup, the archive took the results before it for useless. It knew of one that was too old only in the life that had moved it.

**Fix.** It keeps those results, and at each start counts the states that are too old among those that may come back.

**Test.** `TestTheWayToABackupStaysThoughItsStateIsTooOldToTrace`.

**Cost.** A backup may keep some results that lead from no state.
