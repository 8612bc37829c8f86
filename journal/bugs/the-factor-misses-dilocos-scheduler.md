# The organiser's factor does not reach DiLoCo's local steps

**Fixed.** WRONG

**Found by** a model that compared real trainers and peers with one PyTorch process.

**How it showed.** After `set --learning-rate-factor 0.1`, too high a rate still diverged: a loss of 44,600, against 1e-6 in one process.

**Cause.** Only the outer step had the factor.

**Fix.** The schedule and the status name the open step's factor. Each local step has it, and the outer step has none ([the design](../356-the-factor-and-local-steps.md)).

**Test.** `test_the_organisers_factor_is_on_the_rate_of_the_local_steps`, and `test_an_older_releases_receipt_has_its_factor_on_the_outer_step`.

**Cost.** A field in the schedule, the receipt and the status. Local steps that were taken before the command, also in a pause, [kept the old factor at first](local-steps-in-a-pause-keep-the-old-factor.md).
