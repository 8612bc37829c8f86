# After an objection, an export had the same error

**Fixed.** WRONG

**Found by** a model testing the archive from outside.

**How it showed.** Volunteers erred at step 30, and the archive objected to 128. `export` wrote 112.

**Cause.** Only the checkpoints from the objected one on were marked.

**Fix.** An objection names the last step that was borne out, and all later checkpoints are marked. `export` and the schedule fail, and `status` names that step.

**Test.** `TestAnObjectionReachesBackToTheLastStepThatWasBorneOut`, `TestAModelThatIsDoubtedOrLacksAPromisedAuditIsRefused`.
