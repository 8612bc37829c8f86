# Peers that died in earlier steps still vote

**Open.** PROMISE

**How it shows.** In the audit's `deaths`, `slow-deaths` and `target-deaths`, up to three of twelve peers die in each step, and are replaced. The sixth such step aborts, with "only 8 of 20 contributors". It costs only time.

**Found by** a model running the audit.

**Cause.** Only an abort strikes the silent off, so the deaths of eight steps add up.

**Not tried yet.** Strike off whoever is silent in two receipts in a row. After one, a restart in a stage of three would let a quick key commit alone.

**Test.** `TestTheDeadOfEarlierStepsAbortNoLaterOne`, marked as expected to fail.
