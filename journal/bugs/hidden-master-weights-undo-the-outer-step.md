# Master weights outside an optimizer's state undo DiLoCo's outer step

**Open.** WRONG

**Found by** a model reading [the project's records](inner-master-weights-undo-the-outer-step.md) (K38).

**How it shows.** The next inner step overwrites what the outer step put into the model, as only copies in `state` are set.

**Not tried yet.** Rehearse a step after changing a weight, and decline a class that undoes the change.

**Test.** `test_master_weights_outside_the_state_follow_the_runs` is expected to fail.
