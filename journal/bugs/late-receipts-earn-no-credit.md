# Receipts that came back late earned no credit

**Fixed.** LOSS

**Found** by a model testing `recover` from outside, after [entry 1000](../1000-a-ledger-in-doubt-only-listens.md) had suspected it.

**It showed** if `recover` has succeeded without the only witness of some steps before the last. When that returned, the credit and the rows in `history` of 13 steps stayed lost. The model is whole.

**Cause.** A missing receipt counts as pruned, so its witness does not show the ledger to be old. Accounts and the history also noted only their last step, and skipped all before it.

**Fix.** Both [note their holes](../1171-late-witnesses.md#receipts-before-the-last), and a witness fills those while the run goes on. A hole that 0.3.0 has left was never noted.

**Tests.** `TestReceiptsThatComeBackLateEarnCredit`, `TestARecoveryWaitsForATrialsArchiveAndTakesItsReceiptsLater`, and the oracle.

**Cost.** While a ledger has holes, each peer reads its receipts once for each start, and again when they change.
