# `history` kept a lost model's held-out loss

**Found by** a model testing `recover` from outside.

**It showed** after a plain `restore`, when the archive that evaluates came back late.

**Cause.** It traced only its last export, and reported its losses before even that.

**Fix.** It goes back through its exports until one stands, and reports no loss before the ledger has answered.

**Test.** `TestNoLossIsReportedOfAModelThatWasLostWhileTheArchiveWasOff`.

**Cost.** None.
