# An optimizer that does not read its rate ignores the organiser's factor

**Open.** WRONG

**Found by** the author of [that fix](bug-rprop-and-asgd-miss-the-factor.md), by reading. A test then showed it.

**How it showed.** A home-made optimizer that keeps its rate in its state took a whole step under a factor of 0.25. The replicas stay equal.

**Cause.** The factor scales `lr`, unless the class is known not to read it or [has none](bug-no-rate-no-factor.md).

**Test.** Python: `test_the_organisers_factor_reaches_an_optimizer_that_does_not_read_its_rate`, marked as expected to fail.

**Left.** To scale the change for every unknown class would break those that keep master weights, whose next update overwrites it, and those without a rate that do so have that fault now. A rehearsal with two rates might tell which way suits a class. It has not been tried.
