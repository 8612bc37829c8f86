# A microbatch can be dealt a third time

**Fixed.** PROMISE

**Found by** a model reading [the project's records](a-new-leader-deals-a-third-time.md) (K104).

**How it shows.** A new leader may not know of an earlier deal, and after a blackout a step is dealt afresh.

**Fix.** [Every deal is in the ledger](../530-the-new-step.md) before anybody hears of it, so no leader deals afresh. A cell is dealt again as often as its worker is lost, and counts once.

**Test.** `TestALostWorkerCostsNoStepAndNoSentence`, and the search of the step.

**Cost.** One more write in each step, and one for each repair.
