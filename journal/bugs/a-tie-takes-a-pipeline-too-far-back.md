# A tie could have a pipeline offered a rollback past a whole model that the archive had

**Fixed.** LOSS

**Found by** the simulator's sweep.

**How it showed.** `lab sim --story disks --heavy --seed 91500102`. Stage 0 had lost the steps after 4, and stage 1 was tied. The archive had every stage's true state of step 4,
but `rollback` offered the first weights.

**Cause.** Both sides of the tie had come from one replica's state of step 6, so nothing up to there was in dispute. But only a mark in the copier's memory said so, and that was lost when it read its disk again.
The tie then took back every state since step 1, and the results from there were gone.

**Fix.** The receipt in which a tie begins names the last state that all its votes have come from. The tie spares the states up to there, whatever becomes of the parties.
A later vote that has come another way lowers that step. In the same story the tie now ends at once.

**Tests.** `TestATieNamesTheLastStateThatAllItsSidesHaveComeFrom`, `TestATieSparesWhatBothSidesHaveComeFromThoughNoDiskShowsIt`, `TestAPipelineWithATieIsOfferedTheLastStepThatAllStagesCanReach`.

**Cost.** Protocol: `shared_step`.

**What stays.** If the sides did come apart, a state between is one side's word against the other's, and `rollback` does not offer it. `status` says to revoke the faulty side first, which gives it back.
