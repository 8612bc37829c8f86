# DiLoCo's steps that were computed in a pause kept the old factor

**Fixed.** PROMISE

**Found by** a model testing the connectors from outside.

**How it showed.** With overlap, after `pause`, `set --learning-rate-factor 0.5` and `resume`, two steps moved at the old rate, though `set` and their receipts said otherwise.

**Cause.** [The factor is on the local steps](the-factor-misses-dilocos-scheduler.md), and those had been taken and handed in.

**Fix.** A hand-in names its local steps' factor, and the peer binds it to that as to its stage. Under another it is withdrawn as `stale`. A trainer that sees a new factor amid its local steps starts them anew.

**What lost.** To take no local step in a pause: those from just before it would still count, and a waiting trainer would hear of no edition. To rescale the change [made one outer step tenfold](../356-the-factor-and-local-steps.md).

**Test.** `test_no_local_step_of_a_pause_counts_under_a_factor_that_is_set_in_it`. The differential test now holds every local step that counts to its receipt's factor.

**Cost.** Each new factor throws away the local steps under way, as an abort does: up to one round's samples, or two with overlap.
