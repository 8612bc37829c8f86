# A pipeline rolled back to a step that another stage could not reach, and then further

**Fixed.** LOSS

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** With large states, the other stages had thinned their files. A second rollback followed, often to the first weights, and each deleted sound states from the archive.

**Fix.** Archives, and peers during a stall, report the spans of steps whose states they can make. A rollback goes to the newest step that every stage can reach, and
only the organiser may go further back than the stuck trainers are. An archive of several stages keeps the results since its last whole model, for up to 32 steps.

**Tests.** `TestAPipelineGoesBackToAStepThatEveryStageCanReach`, `TestSeedsWithLargeStates` (`lab sim --heavy`).

**Cost.** Those results on the archive's disk. After a restart it does not know which old steps aborted, so it may understate what an older snapshot leads to.
