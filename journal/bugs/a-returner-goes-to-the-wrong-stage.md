# A peer that returns goes to the wrong stage

**Fixed.** Lost time

**Found by** a model running a swarm whose fastest machines leave and return.

**How it showed.** Of nine returns, five were to another stage. One of those had its weights in its trainer, and its own stage stayed twice as slow as the others to the run's end.

**Cause.** A peer that has started again was placed before it had named its files. The one with weights had been in the other stage before, and a file counted before the trainer's weights, which is the likely reason.

**Fix.** The trainer's weights count first, and then the stage in which the leader last saw the peer work.

**Test.** `TestATrainersWeightsCountBeforeAFileOfAnEarlierStage` and `TestThePlannerIsToldOfAnAbsentWorkerUntilItIsBackOrLongGone`.

**Cost.** One that comes back with no state within ten minutes goes to its old stage, though another may need it more.
