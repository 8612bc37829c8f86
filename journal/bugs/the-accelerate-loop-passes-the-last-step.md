# The guide's loop for accelerate took a step after the last

**Fixed.** WRONG

**Found by** a review of the Python client. A test then showed it.

**How it showed.** A trainer that started when the run was over caught up, and then handed in for step 10,001.

**Cause.** The loop tested the step only after it had taken one.

**Fix.** It tests it first.

**Tests.** Python: `test_the_guides_loop_for_accelerate_tests_the_step_before_it_takes_one`, which reads the guide.

**Cost.** None.
