# DiLoCo's steps that were computed in a pause keep the old factor

**Open.** PROMISE

**Found by** a model testing the connectors from outside.

**How it shows.** With overlap, after `pause`, `set --learning-rate-factor 0.5` and `resume`, two steps move at the old rate, though `set` and their receipts say otherwise.

**Cause.** [The factor is now on the local steps](the-factor-misses-dilocos-scheduler.md), and those had been taken. That is still better than a factor which never reached them.

**Test.** None.
