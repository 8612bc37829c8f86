# `--trust-step` for one missed audit covered a later one

**Fixed.** WRONG

**Found by** a model testing fixes from outside.

**How it showed.** An archive missed two stretches, and `export` named only the first. That word let out weights that had been falsified after it.

**Cause.** The footing kept the first missed step alone.

**Fix.** It keeps the last, and `status` and the records name that. Until it is trusted, only what rests on no volunteer is borne out.
A first try left the first step in those, so `status` advised a word that was not enough.

**Test.** `TestTrustingOneMissedAuditCoversNoLaterOne`.

**Cost.** While a later gap is not trusted, the steps after an earlier, trusted one need `--step`.
