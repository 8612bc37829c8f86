# A mishap within the tolerance passes for rounding

**Open.** WRONG

**How it shows.** A replica that is off by less than the tolerance (0.1 in 16 bits) counts, until it reloads within 64 steps. Of two, the first one's state is kept.

**Why it is left.** A distance cannot tell the two apart. A count of updates in the sketch was weighed and not built: an optimizer that has one already shows it, an update
that touches no weight is already refused, and a count of the wrapper's own would include the update that a fused kernel has skipped.

**Test.** `TestAMishapWithinTheToleranceIsRefused`.
