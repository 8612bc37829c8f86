# A trainer that froze amid microbatches was never started again

**Fixed.** HANG

**Found by** a model that froze one trainer of a production pipeline, and read its peer's status.

**How it showed.** Its stage went on without it, and `trainer_away_s` stayed 0, so `volunteer` never restarted it.

**Cause.** That time began at the end of a trainer's last call. A `pipeline` request does not end while a task is unanswered.

**Fix.** The time also runs while the trainer owes an answer, or has stopped saying `alive`. A first try lost that silence when a request ended, and stood still while no step was open. The limit is ten steps' length, and at least 2 minutes for a silent trainer, or 30 for any other, which may be evaluating. It doubles at each restart.

**Tests.** `TestAFrozenTrainerIsFencedWithinSecondsAndWorksAgainOnceItWakes`, `TestAFrozenTrainersSilenceOutlastsItsRequestsUntilItMakesAnother` and `TestTheWaitForAHungTrainerFollowsTheStepsAndDoubles`.

**Cost.** A script that keeps its `alive` thread from running for two minutes is restarted, if its state is no only copy. Where steps take over three minutes, a hung script is restarted later than before.
