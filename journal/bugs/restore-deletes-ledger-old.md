# `restore` deleted a ledger that had been moved to `ledger.old`

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

`restore` and `init` said to move a ledger that was in the way, and then took `ledger.old` and `ledger.new` for their
own leftovers. The old ledger was also removed after a rename that had failed.

**Fix.** The working names now contain `swarmweave-`, and what has the old ledger's is never removed unread: see
[the rule for replaced ledgers](earlier-generation-wins.md). A folder that an earlier build left between its two renames is still mended.

**Tests.** `TestALedgerThatWasMovedOutOfTheWayIsNotDeleted`, `TestAnEarlierBuildsCrashWhileReplacingItsLedgerIsUndone`. It cost nothing.

**Attacked** by somebody else: the proof passes again. Read each rename for a crash just after it, and found nothing.
