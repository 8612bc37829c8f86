# A revoked worker's passes counted in the other stages

**Fixed.** WRONG

**Found by** a model testing `revoke` from outside.

**How it showed.** A worker was revoked amid a step. Its own sum was made again, but the gradients that it had sent back stayed in the stage before. With overlap they counted in the next step too.

**Cause.** A revocation was repaired like a death, which leaves a worker's outputs standing.

**Fix.** A step in which it has had a seat aborts as `tainted`. To repeat all that it has touched would void most sums of every stage.

**Test.** `TestNoStepCountsTheMicrobatchesOfARevokedWorker`.

**Cost.** One step, and with overlap the work on the next.
