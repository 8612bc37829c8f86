# A late stage's receipts left the history without losses

**Fixed.** WRONG

**Found** by a model testing `recover` from outside.

**It showed** after a pipeline's recovery, when the first stage's witnesses filled a hole over a minute before the last stage's. Those rows of `history` kept no loss and half their workers, though all receipts were back.

**Cause.** The first stage's receipt alone closed the history's hole, and a page kept a step's first figures.

**Fix.** A step stays in a hole until every stage's receipt is there. Its row is shown meanwhile, and the one with the most workers replaces it.

**Test.** `TestTheHistoryWaitsForEveryStagesReceipts`.

**Cost.** While such steps' receipts are kept, each reading of the history reads them again.
