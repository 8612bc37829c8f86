# A stage's last volunteer left before another was moved there

**Fixed.** LOSS

**Found by** a model testing the model's state from outside.

**How it showed.** It left 3 s after its Ctrl-C. The planner moved another a moment later, which found nothing to load.

**Cause.** Only a custodian was an heir, and the stage had none until the next plan. A leaver also answered only for its present stage.

**Fix.** Whoever a plan has put there, or could, is an heir. A leaver answers for every stage of which it has files.

**Test.** `TestAStagesLastHolderStaysForWhoeverAPlanWillMoveThere`, `TestALeaverThatWasJustMovedStaysForItsOldStage`.

**Cost.** A leaver may wait up to a minute after the last request for its files, and then exits with an error.
