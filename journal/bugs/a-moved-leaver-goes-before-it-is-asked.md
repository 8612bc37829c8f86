# A leaver goes with its last stage's only result before it is asked

**Fixed.** LOSS

**Found by** the simulator, in `custody` 610002978.

**How it showed.** A stage's members lost their disks. A peer that had been moved from there still had a result, and was leaving. It was let go 0.2 s after the stage's new custodian said that it lacked something.

**Cause.** An heir that was held up was taken to have asked the leaver in vain. But it is told of other stages' peers only then.

**Fix.** Both list the results that they have synced, and the leaver stays while it has one beyond the heir's way that the heir lacks. A first fix waited 10 s, which proved nothing.
It answers for each stage of which it has a state, or in which this leader has lately seen it.
A first try asked that of all who list results. An archive that lacked a file then stood twice in its other stages, which got no checkpoint (`custody` 4).

**Test.** `TestALeaverWithOnlyResultsStaysUntilAnHeirThatIsHeldUpHasThem`, `TestALeaverThatWasMovedWithOnlyResultsStaysForItsOldStagesArchive`, and that seed.

**Cost.** Beside an heir that is stuck for good, a leaver may wait its minute, and exit with an error.
