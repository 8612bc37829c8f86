# The organiser's factor did not reach DiLoCo's local steps

**Fixed.** WRONG

**Found by** a model that compared real trainers and peers with one PyTorch process.

**How it showed.** After `set --learning-rate-factor 0.1`, too high a rate still diverged: a loss of 44,600, against 1e-6 in one process.

**Cause.** Only the outer step had the factor.

**Fix.** The local steps have it, and their change is divided by it before it is handed in. The outer step keeps it, so stored runs replay as before.

**Test.** `test_the_organisers_factor_is_on_the_rate_of_the_local_steps`, in `test_odd_steps.py`.

**Cost.** The local steps learn of a new factor one outer step after it has begun.
