# Two examples died at once

**Fixed.** CRASH

**Found by** a tester of the clients, on real processes.

**How it showed.** `examples/drift.py` and `examples/overhead.py` failed with an `AttributeError`.

**Cause.** They time a method that had been renamed.

**Fix.** They have its new name.

**Test.** Python: `test_the_examples_that_time_the_checks_find_them`.

**Cost.** None.
