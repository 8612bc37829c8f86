# `--trust-step` for one missed audit covered a later one

**Fixed.** WRONG

**Found by** a model testing fixes from outside.

**How it showed.** An archive missed two stretches, and `export` named only the first. That word let out weights that had been falsified after it.

**Cause.** The footing kept the first missed step alone.

**Fix.** It keeps the last. Until that is trusted, nothing since the first is borne out. A rewind past the last leaves the first.

**Test.** `TestTrustingOneMissedAuditCoversNoLaterOne`.

**Cost.** After such a rewind, the first word may be asked for again. `status` names the first step, and `export` the one that it needs.
