# With overlap, lone members' checkpoints aborted steps

**Fixed.** PROMISE

**Found by** a model testing from outside.

**How it showed.** In one storm, lone members broke off their microbatches to compute a checkpoint again, and nine steps aborted. Runs without faults did not show it.

**Cause.** A trainer throws its work ahead away if a receipt says that its gradient was refused, or that hand-ins were far too large. It did so again when it replayed that receipt for a checkpoint, and a lone member's work is the whole step's.
One NaN in step 3 thus also aborted step 19.

**Fix.** A receipt that is only replayed raises no doubt.

**Tried.** Simulated runs aborted none of 262 steps, as those trainers throw nothing away by themselves. Nor did real runs of 38 steps with slow updates, running statistics, a reload or aborted steps.
The storm itself was not kept, so that it had this cause is inferred.

**Test.** `test_a_lone_members_replay_of_its_bad_step_costs_no_other`.

**Cost.** None.
