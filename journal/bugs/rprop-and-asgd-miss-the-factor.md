# Rprop ignored the organiser's factor, and ASGD applied it a step late

**Fixed.** WRONG

**Found by** a tester of the clients, by reading. A test then showed it.

**How it showed.** After `set --learning-rate-factor`, Rprop's steps were as large as before. In either optimizer a factor in the first step stayed in the state.

**Cause.** The factor scaled each group's `lr`, but these two step by rates that they keep in their state.

**Fix.** For these it scales what the update has changed, inside the script's hooks, and ASGD's mean of the weights follows.

**Test.** Python: `test_the_organisers_factor_scales_its_own_update_and_no_other`, for all of torch's optimizers.

**Cost.** A copy of the weights during such an update, if the factor is not 1. A stage that uses either with a factor needs all its trainers on this release. Another library's optimizer that has an `lr` [got the factor only through that](an-unread-rate-misses-the-factor.md).
