# The late volunteer of the optimizers' example could miss the whole run

**Fixed.** TEST

**Found by** the test suite, on an overloaded machine.

**How it showed.** `test_three_peers_of_which_one_has_other_kernels_and_one_is_late` failed once: the late one had the right weights, but counted in no step.

**Cause.** The others give it about 17 s. Its process built its first optimizer only then, for which torch imports its compiler. That alone took 7 s under about half that load. The failure did not recur, so this cause is inferred.

**Fix.** Each process builds an optimizer as it starts. The waits, the steps and the checks are as they were.

**Tests.** Python: that test.

**Cost.** None.
