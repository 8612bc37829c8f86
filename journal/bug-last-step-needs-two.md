# A run can end with its last step's state missing from the archive

**Open.** PROMISE

**How it shows.** One of two replicas is killed in the last step, or the last trainers are before they save, or a stage has no peers at the end (`lab sim --story archive --seed 20065`). `export` then gives an earlier step, and warns.

Without microbatches, stages that have drifted apart may also end at different steps. `export` then gives the last step that the archive has for all, which can be far older:
step 1, in a storm whose stages ended at 336, 395 and 480. The archive had each of those states. No fix was tried for that.

**What was mended.** The results are kept, no timer gives them up, and newcomers now [save the archive's last step](bug-stopped-run-never-rolls-back.md) in a stopped run too.

**Why it is left.** The archive could take the survivor's word. But then a kill and one mishap would make the export wrong, where now it is only old.

**Attacked** by somebody else: it also shows when a replica that was alone has gone wrong, and a newcomer recomputes the last step just as the run ends (`--seed 414`, and 3303843 with `--target`).
The two states are one word against another, and no trainer is left to ask, so the archive can only guess or take neither. The judge had excused that, and no longer does.

**Test.** `TestARunThatEndsWithOneOfTwoReplicasKilledLeavesItsLastStepInTheArchive`, and for stages that end at different steps `TestAnExportOfStagesThatEndedApartHasWhatTheyLearnt`.
