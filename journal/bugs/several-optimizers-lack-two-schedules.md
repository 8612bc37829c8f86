# With several optimizers, two schedules crashed

**Fixed.**

**Found by** a model testing the connectors from outside.

**How it showed.** `Trainer` with a list of optimizers ended with `KeyError: 'lr'`, for `polynomial` and for a `min_lr`. `OneCycleLR` refused any `Joined`.

**Cause.** `Joined.defaults` was empty.

**Fix.** It has the settings that all members have, with the first one's values. So a least rate is the first optimizer's, and the others fall by the same share, as one optimizer's groups do.

**Tests.** `test_a_schedule_with_a_least_rate_measures_that_against_the_first_optimizers`, and the next.

**Cost.** None.
