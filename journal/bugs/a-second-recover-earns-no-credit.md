# A second `recover` earned no credit

**Found by** a model testing `recover` from outside.

**It showed** as a credit of 66 for a weight of 174, and a history of 28 lines for 82 steps.

**Cause.** The leader pruned an old ledger, which moved the accounts past a gap.

**Fix.** Nothing is pruned in doubt, or during a roll call.

**Test.** `TestEveryWayBackAgreesWithTheLedgerThatWasLost`.

**Cost.** None.
