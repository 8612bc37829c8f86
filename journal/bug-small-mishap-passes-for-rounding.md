# A mishap within the tolerance passes for rounding

**Open.** WRONG

**How it shows.** A replica that is off by less than the tolerance (0.1 in 16 bits) counts, until it reloads within 64 steps. Of two, the first one's state is kept.

**What was mended.** A replica that has had exactly its stage's state for 16 commits reloads at its first difference, and no receipt vouches for what it saves meanwhile
(`TestAReplicaThatWasExactlyTheStagesReloadsAtItsFirstDifference`). Among three like machines, a mishap so lasts for one fetch. It costs a reload when the reference passes to an unlike machine.

**Why it is left.** To refuse it too would abort a pipeline's step whenever that happens. Among unlike machines, a distance cannot tell the two apart. A count of updates in the sketch was weighed and not built: an optimizer that has one already shows it, an update
that touches no weight is already refused, and a count of the wrapper's own would include the update that a fused kernel has skipped.

**Test.** `TestAMishapWithinTheToleranceIsRefused`.
