# A leaver goes with its last stage's only result before it is asked

**Fixed.** LOSS

**Found by** the simulator, in `custody` 610002978.

**How it showed.** A stage's members lost their disks. A peer that had been moved from there still had a result, and was leaving. It was let go 0.2 s after the stage's new custodian said that it lacked something.

**Cause.** An heir that was held up was taken to have asked the leaver in vain. But it is told of other stages' peers only then.

**Fix.** The leaver stays until the heir has been held up for 10 s. That is still a timer, and no proof that it was asked.

**Test.** `TestALeaverWithOnlyResultsStaysUntilAnHeirThatIsHeldUpCanHaveAskedIt`, and that seed.

**Cost.** Leaving takes up to 10 s longer beside an heir that is stuck.
