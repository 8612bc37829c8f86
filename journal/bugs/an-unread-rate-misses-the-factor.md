# An optimizer that did not read its rate ignored the organiser's factor

**Fixed.** WRONG

**Found by** the author of [that fix](rprop-and-asgd-miss-the-factor.md), by reading. A test then showed it.

**How it showed.** A home-made optimizer that keeps its rate in its state took a whole step under a factor of 0.25. So did one that sets its own rate. The replicas stayed equal.

**Cause.** The factor scaled `lr`, unless the class was known not to read it or [had none](no-rate-no-factor.md).

**Fix.** The wrapping rehearses any class that is not torch's with two rates, on values that are the same for every trainer. In a group whose update hardly differs, the factor scales what the update changes.
Master weights in the state are scaled along, or the next update would bring the rest back.

**Test.** Python: `test_the_organisers_factor_reaches_an_optimizer_that_does_not_read_its_rate`, `test_the_factor_reaches_an_optimizer_that_sets_its_own_rate` and `test_master_weights_do_not_bring_back_what_the_factor_has_taken`.

**Cost.** Six more steps on copies of the smallest tensors at the wrapping. A stage with such a class and a factor needs all its trainers on this release.

**Left.** A class that cannot be copied, or reads its rate in its first three steps and not later, has its `lr` scaled as before.
