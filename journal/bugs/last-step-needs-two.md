# A run could end with its last step's state missing from the archive

**Fixed.** PROMISE

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**How it showed.** One of two replicas was killed in the last step, and `export` gave an earlier one. So it did when a newcomer's recomputed state contradicted a replica that had been alone,
just as the run ended (`lab sim --story archive --seed 414`, and 3303843 with `--target`). And stages without microbatches that ended at 336, 395 and 480 were exported at step 1.

**Cause.** The archive took only states that were borne out, and only those of a step that all stages had, unless a peer was parting. `export` knew only models of one step.

**Fix.** Whenever a stage rests, or a peer has waited 2 s to leave it, the archive takes its newest state. It also takes up to four later ones that nothing bears out, into the folder `unvouched`.
No trainer is given those, and they have no vote. `export` names each, and uses one only with `--trust ID`. Nothing else can choose: a survivor that is right looks just like one that had a mishap in its last update.
Stages that are no pipeline are exported each at its newest step with `--latest`, and by default if every one is over 32 steps beyond the last that they shared. `export` then prints each stage's step.

**What failed.** Taking the survivor's word unasked. A kill and one mishap would make the export wrong, where it was only old.

**What it does not do.** If no trainer has computed the last state, no disk has it: they were all killed first, or the stage had no peers at the end (seed 20065). `export` says that it is behind,
and two new trainers [replay the archive's steps](stopped-run-never-rolls-back.md) (`TestALastStateThatNobodyHasSavedIsMissedByTheExportUntilTwoNewcomersReplayIt`).

**Tests.** `TestTheLastStepOfAKilledRunIsExportedOnlyOnTheOrganisersWord`, `TestARunThatEndsWithOneOfTwoReplicasKilledLeavesItsLastStepInTheArchive`, `TestAnExportOfStagesThatEndedApartHasWhatTheyLearnt`
and `TestStagesThatEndedALittleApartAreExportedSoOnRequest`. The second had asked for the survivor's state to be offered as one that is vouched for.
The simulator's judge accepts a last state in `unvouched` only if it is the true one, under its saver's name, and no other trainer had come to it. Seeds 414 and 3303843 then passed with their stories unchanged;
[a later change](three-disks-can-be-one.md) retells them, and 20065.

**Cost.** Protocol: three fields in the archive's advice. Format: the folder `unvouched`, and [the file `stages.independent`](an-old-pipeline-is-exported-apart.md).
The archive may fetch one state twice, and keep four more of each stage.

**Attacked** by somebody else, by reading. [A pipeline could be exported apart](an-old-pipeline-is-exported-apart.md). The judge had also excused a run in which a second trainer had the last state and never saved it,
and had skipped its other checks wherever a state awaited trust. It does neither now.
