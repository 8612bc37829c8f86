# `recover` and `--force` revived a spent invite

**Found by** a model testing `recover` from outside.

**It showed** as an invite of one use that enrolled a second key.

**Cause.** Only `restore` ended the invites whose uses are counted.

**Fix.** Every way back does.

**Test.** `TestEveryWayBackAgreesWithTheLedgerThatWasLost`.

**Cost.** Those invites must be printed again after `recover` and `--force`.
