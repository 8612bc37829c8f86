# After a restart within a step, a residual can take the wrong contribution for its own

**Fixed.** WRONG ANSWER

**Found by** [reading the code](../790-short-vectors-in-a-pipeline.md). No run has shown it.

**How it would show.** With short vectors in a pipeline, a peer contributes, and restarts. That contribution counts. Within the same step its trainer contributes again, and is fenced, so others repair those microbatches.
The trainer keeps what the second contribution left unsent. That part of their gradient then counts twice.

**Cause.** `Residuals.settle` knew a contribution by its serial, which a restarted peer begins anew.

**Fix.** A contribution has a random name, as a data-parallel hand-in does, and the peer says which names count.

**Test.** `test_a_residual_stays_only_if_the_very_contribution_counts`. It changes the name, and restarts nothing.
