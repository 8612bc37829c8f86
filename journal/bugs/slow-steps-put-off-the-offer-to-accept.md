# After slow steps, `status` took 16 steps' time to offer `rollback --accept`

**Fixed.** FLAKY

**Found by** CI under load, in `TestTheOrganiserAcceptsTheStateOfAMemberThatHasPassedALostResult`.

**Cause.** The offer waited in case a live replica's checkpoint spared the lost steps, even once a lone member had written all that it could.

**Fix.** It waits only while the last step has no checkpoint, or a sound one can be had.

**Test.** `TestSlowStepsDoNotPutOffTheOfferOnceALoneMemberHasWrittenAllThatItCan`.

**Cost.** None.

In the same run, a slow first step got a checkpoint, so `TestARewindRefusesARottenCheckpointAndTakesAStepThatHasNone` had a sound way to step 2, and the rewind rightly took it. The test now damages that file too.
