# A peer dropped the results that a rollback had just made necessary

**Fixed.** LOSS

**Found by** the simulator's sweep: `disks` 1799218000689 `--heavy`.

**How it showed.** A pipeline went back to step 5. The only way to one stage's state of that step was through old results on one disk, and their peer removed the first of them 50 ms after the rollback.

**Cause.** The order that opened the next step carried advice from a census of before the rollback, by which later states were safe.

**Fix.** Until a census has seen a rollback's receipt, no step is called safe and no state spare.

**Test.** `TestNoResultIsDroppedOnAdviceFromBeforeARollback`.

**Cost.** None.
