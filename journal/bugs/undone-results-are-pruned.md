# A volunteer deleted the results of steps that were given up

**Fixed.** LOSS

**Found by** a reviewer of [an earlier fix](away-holders-lose-steps.md).

**How it showed.** With large states, a keeper has most steps only as results. After a rollback it set its later states aside, and pruned those results as any others.

**Fix.** A result that was synced, of a step that its stage has given up, goes to `set-aside-results` when its turn comes to be removed.

**Test.** `TestAKeptResultOfAStepThatWasGivenUpIsSetAside`.

**Cost.** They count against `--disk-mb`. The state from before the rollback, to which they apply, is not set aside, and no command replays them.
