# Without microbatches, a plan can take a stage's last live trainer

**Open.** MINOR

**Found by** the simulator, in seeds 2016, 2060, 2101 and 2191 of `scarcity --editions` 2000 to 2199. All four are trials.

**How it shows.** Some of a stage's trainers end while their peers live on. A plan then moves the one that is left, and the stage stands for five minutes beside machines that could help. No committed step is lost.

**Cause.** Without microbatches a trainer that has ended looks like one that computes, so the planner counts both. In 2016 the plan came 3.7 s after the faults, and the peer that it left had handed in for the last step, like the one that it took.
A stage in which nobody hands in then keeps its step for `longestComputing`.

**No fix was built.** The planner has nothing to tell the two apart by. A shorter wait would abort the steps of every stage that is only slow. It takes word from the trainer while it computes.

**Test.** `TestAStageWhoseLastLiveTrainerIsMovedSoonHasAnother` is expected to fail. It searches seeds, as none of 40 retakes of 2191 failed.
