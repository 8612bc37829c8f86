# Tests that were wrong on a busy machine

**Fixed.** FLAKY

**Found by** the suite, with 400 tasks ready to run on 32 cores.

**`test_a_reload_a_restart_and_a_sleep_cost_no_right_answer`** missed its reference by one update. A stall had aborted a step, and the reference took an optimizer's `steps` for a step's number. It now counts commits, with the same tolerance, and passes with an abort forced in each mode.

**`test_reading_the_steps_amid_an_update_loads_nothing`** took 220 s of its 300 even on an idle machine, and ran out of time here. Its hook had an `assert`, through which [the search for a hook's state](../602-a-users-round.md) reached all of pytest, twice in each update. The same assertion now follows the steps.
A user's hook that names a large library, which the search does not know, would be as slow. That is not mended.

**`TestAPeerThatLeavesInMidStepContributesWhatItHas`** hung. Its starved leaver had yielded all its microbatches before the pass for which the test waited without a bound. That wait now ends with a message.

**`TestACoordinatorThatHasRunOnCallsTheRollWithTwoThatHaveRebooted`** saw no conductor in the moment before the third coordinator began the term that it had been handed. That one then led throughout, and rightly seated a peer. The set-up now wants a second without a conductor.
