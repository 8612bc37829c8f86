# The organiser's factor does not reach DiLoCo's local steps

**Open.** WRONG

**Found by** a model that compared real trainers and peers with one PyTorch process.

**How it showed.** After `set --learning-rate-factor 0.1`, too high a rate still diverged: a loss of 44,600, against 1e-6 in one process.

**Cause.** Only the outer step has the factor.

**Tried, and taken back.** In 93b2f192 the local steps had the factor, and their change was divided by it, so that stored runs replayed as before. Another model broke that in two ways.
The local steps knew only the last step's factor, so a return from 0.1 to 1 made one outer step tenfold. And a loaded checkpoint had no factor. A trainer must be told the open step's factor before it computes.

**Test.** `test_the_organisers_factor_is_on_the_rate_of_the_local_steps`, which is expected to fail.
