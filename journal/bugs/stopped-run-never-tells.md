# A trainer that was behind when the run stopped was never told

**Fixed.** HANG

**Found by** the review of `394f3b0`.

`catch_up` has no step, so it never got `stopped`. It asked for an hour for steps whose holders had left.

**The fix.** In a stopped run, the peer answers `stopped` wherever catching up would be `unavailable`. The message says that the model is not the last step's, and
so does `Stopped.behind`.

**Tests.** `test_a_volunteer_who_returns_to_a_stopped_and_empty_run_is_told_so`.

**Cost.** In a stopped run, a trainer does not wait for a holder that is away. Start it again when that is back.

**Attacked** by somebody else: a stop in every mode, with overlap and amid local steps. Every trainer had the last step's model, and none was told that it was behind.
