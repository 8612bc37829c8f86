# Some 18,000 seats were thought to fill one write to the ledger

**Refuted.** HANG

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

The arithmetic was for a write of 1.5 MB, and the ledger takes 8 MB. `TestAStepOfTwiceTheLargestRunFitsOneWrite` stores the plan, the rounds
and one step's receipts of 20,000 seats with the longest names. That is twice the largest run that the guide describes. It passes on the old code too.
