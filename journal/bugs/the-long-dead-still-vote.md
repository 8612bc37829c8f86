# Peers that died in earlier steps still vote

**Fixed.** PROMISE

**How it shows.** In the audit's `deaths`, `slow-deaths` and `target-deaths`, up to three of twelve peers die in each step, and are replaced. The sixth such step aborts, with "only 8 of 20 contributors". It costs only time.

**Found by** a model running the audit.

**Cause.** Only an abort strikes the silent off, so the deaths of eight steps add up.

**Fix.** Whoever is silent in two receipts in a row is struck off. After one, a restart in a stage of three would let a quick key commit alone. The three swarms and `noise-deaths` now abort nothing.

**Tests.** `TestTheDeadOfEarlierStepsAbortNoLaterOne`, `TestARestartInAStageOfThreeLetsNoQuickKeyCommitAlone`.

**Cost.** A peer that is away for two steps has no vote until it has counted again.
