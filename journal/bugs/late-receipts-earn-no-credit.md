# Receipts that come back late earn no credit

**Open.** LOSS

**Found** by a model testing `recover` from outside, after [entry 1000](../1000-a-ledger-in-doubt-only-listens.md) had suspected it.

**It shows** if `recover` has succeeded without the only witness of some steps before the last. When that returned, the credit and the rows in `history` of 13 steps stayed lost. The model is whole.

**Cause.** A missing receipt counts as pruned, so its witness does not show the ledger to be old. Accounts and the history also note only their last step, and skip all before it.

**A fix** needs a record of the gaps. It was not built.

**Test.** `TestReceiptsThatComeBackLateEarnCredit` is marked.
