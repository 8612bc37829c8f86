# An optimizer without a rate ignored the organiser's factor

**Fixed.** WRONG

**Found by** the author of [that fix](rprop-and-asgd-miss-the-factor.md), by reading. A test then showed it.

**How it showed.** The `Adafactor` of transformers, whose `lr` is `None` by default, took whole steps under a factor of 0.25.

**Cause.** The factor scaled only `lr`.

**Fix.** If no group has a rate, it scales what the update has changed. That is now done once, also where a subclass's step calls its parent's and the hooks run twice.

**Test.** Python: `test_the_organisers_factor_reaches_an_optimizer_that_has_no_rate` and `test_the_organisers_factor_counts_once_if_a_step_calls_its_parents`.

**Cost.** A copy of the weights during such an update, if the factor is not 1.

**Fixed later.** [A rate that is there but is not read](an-unread-rate-misses-the-factor.md).
