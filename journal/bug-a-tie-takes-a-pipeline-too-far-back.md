# A tie can have a pipeline offered a rollback past a whole model that the archive has

**Open.** LOSS

**How it shows.** `lab sim --story disks --heavy --seed 91500102`. Stage 0 has lost the steps after 4, and stage 1 is tied. The archive has every stage's true state of step 4,
but `rollback` offers the first weights. It takes the organiser's word, and what is given up is set aside.

**Likely cause.** Stage 1 had one replica from step 2 on, so the tie takes its state of step 4 back. With large states the results since its agreed step 1 are gone, and the other stages no longer have step 1.

**Not tried.** It was found too late. A state that a tie has taken back could be offered, as one replica's word, where the only other way is further back.

**Test.** `TestAPipelineWithATieIsOfferedTheLastStepThatAllStagesCanReach`.
