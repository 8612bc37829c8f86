# A stage whose trainers all hang holds a step up

**Open.** PROMISE

**Found by** [the sweep of the new step](../670-judging-the-new-step.md#the-sweep).

**How it shows.** The simulator allows 30 s for a step's microbatches. With `hangs --ahead` from seed 6700000, 31 seeds of 300 failed, where none did on `825b2425`.
25 still do, nearly all by passing that limit. No result is wrong, and the step ends as `overdue` or `no worker`, or goes on when a trainer wakes.

**Cause.** A hung trainer that still says that it is alive is fenced only if another can take its cells. Otherwise the step has its patience: 20 s, or three times its own length, anew after each repair.
The dealer gave it a deadline. Most of the seeds have steps of 80 microbatches, which take 17 s: 6700003 and 6700057 are two. 6700060 has short ones.

**Test.** `TestAStageWhoseLastTrainerHangsHoldsNoStepUp` is expected to fail.

These seeds of the same sweeps fail otherwise, and have no test:

| Seed | How it shows |
| --- | --- |
| `hangs --ahead` 6700290 | A production run stands still. One stage has lost both its trainers, and no plan moves one of another stage's two there. |
| `hangs --ahead` 6700014, 6700195, `training --ahead` 6700330, `ties --noise --ahead` 3071 | A step aborts as `no worker` beside one that the judge takes for sound. In 3071 that one has been moved, so the judge is wrong. |
| `exodus` 5, `exodus --ahead` 6700080, 6700098 | A production stage begins to wait for the archive 5 s into its round. |
| `ring --ahead` 6700185, 6700475, `ties --noise --ahead` 3067 | Too little progress after the faults. In the last two, steps of 80 microbatches commit, but take 17 to 25 s. |
| `training --ahead` 6700916 | A production round waits 12 s for a peer whose disk is full. |
| `ring --ahead` 6700188 | A peer is out to catch up amid mere hiccups. |
| `churn` 6710262, 6710512, on `8ca6a3af` | A sound worker is fenced for a failure. |
