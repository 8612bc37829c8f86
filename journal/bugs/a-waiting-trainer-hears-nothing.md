# A trainer that waited for a vote never heard of a stop

**Fixed.** HANG

**Found by** a model testing the clients from outside.

**How it showed.** After `stop`, a `Stage` in a tie asked for its vote for ever.

**Cause.** It made no other request while it waited.

**Fix.** [It goes back to its loop](../1060-a-model-may-follow-the-step.md) every half minute, and at once after a stop.

**Test.** `test_a_trainer_waits_no_longer_once_the_run_has_stopped`.

**Cost.** It takes microbatches each time, and gives them up.
