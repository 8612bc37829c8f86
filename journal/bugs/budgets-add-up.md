# A peer's budgets for others added up to more than its memory

**Fixed.** SECURITY

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** By reading. Parts had a quarter of `--memory-mb`, but early frames had 16 MB, relayed fetches 64, a pipeline's relay 64, and each neighbour's activations 256,
whatever that flag said. One sender could also fill the pipeline's relay alone.

**Cause.** Each queue had a bound of its own.

**Fix.** All draw on [one budget](../../internal/budget), of 40% of `--memory-mb`. Parts go to disk while three eighths of it are still spare, so they have what they had.
No sender gets more of a relay, or of the room for activations, than it leaves for the others. A station may hold 17 activations beside the budget, so that one of any size gets through.

**Tests.** `TestAllThatAPeerHoldsForOthersHasOneBudget` and `TestNeighboursShareThePeersBudgetAndEachGetsSome`.

**Cost.** With little memory a relay drops frames sooner, and they are sent again. Frames that are being read, one on each connection, are not in the budget.
