# After a rollback, a step could commit with a small part of its stage

**Fixed.** PROMISE

**Found by** the simulator's sweep: `disks` 931053.

**How it showed.** Eleven steps after a rollback, three of seven members committed with a quarter of the stage's weight.

**Cause.** The receipt of a rollback did not pass on the stage's scale, as other aborts do. The most weight that a step has had, and the usual weight and norm, began anew from whoever came back first.

**Fix.** Every receipt begins with the last one's scale.

**Test.** `TestARollbackKeepsTheStagesScale`.

**Cost.** None.
