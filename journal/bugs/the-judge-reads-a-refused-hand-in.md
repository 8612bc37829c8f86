# The lab's judge read a hand-in that the peer had refused

**Fixed.** TEST

**Found by** runs with overlap and aborts. One of `everyone-160` had 642 violations, all in the two steps after an abort, though its commits were right.

**Cause.** The lab's trainer handed in the work that it had done ahead of an abort. Its peer refused that, and it worked again. The judge took the first hand-in that had the receipt's weight.
So it blamed sound steps, and would have passed void work, or a late hand-in, behind a refused one. The count of microbatches took the first hand-in of any weight.

**Fix.** `check/counted.go` finds the hand-ins that a receipt names, once, for all checks and scores. A history with 25 violations then has none.
The trainer also gives its work ahead up after `aborted` or `stale`, as the manual says. In that scenario 56 refusals became one.

**Tests.** Three in `check/counted_test.go`, which all failed before. `TestWorkAheadOfAnAbortIsRefusedAndDoneAgain` keeps the peer's refusal tested, and fails without it.

**Cost.** None to the system.

**What is left.** A round's clock still starts at its first hand-in, even a refused one. That can only be too strict, and no run has shown it.
