# A restarted trainer that owed a replay went on from its own checkpoint of the state in doubt

**Fixed.** WRONG

**Found by** a model testing [withdrawn checkpoints](a-refuted-checkpoint-is-exported.md) from outside.

**How it showed.** A lone member had differed from a newcomer, which was revoked. The member's trainer was started again, and no checkpoint came. `status` still offered the export that was refused.
The trainer had been given the first weights, and then at once the very state that had differed. A faulty one would have trained on with it.

**Cause.** A replay is held to the results only up to the step that the trainer had given up, and a new trainer has given up none. From there the cheapest way was its own unsettled checkpoint.

**Fix.** The replay goes as far as the replica's last save, whichever trainer made it. `status` says that the export needs the organiser's word.

**Test.** `TestALoneMembersNextTrainerComputesAWithdrawnCheckpointAgain`. The first case now exports its last step (one run).

**Cost.** None.
