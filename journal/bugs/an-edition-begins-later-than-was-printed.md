# An edition can begin later than was printed

**Open.** MINOR

**Found by** the audit's `published-overlap`.

**How it shows.** `publish` printed step 49. One of a stage's three replicas was paused, and another's saves broke off, so steps 50 and 51 committed under the old edition.
Their receipts say so, and every stage changes at the same step. The same can follow `set --recipe-from` and `set --edition`.

**Cause.** The command prints the step at which the run halts. A halt that waits in vain for its checkpoint is lifted for another step, or the run would stand still for good.

**What a fix needs.** The command would have to wait until the edition has begun, which with a large state takes as long as a checkpoint.

**Test.** `TestAnEditionBeginsAtTheStepOfItsHalt` is expected to fail.
