# A pipeline gave up steps that its disks could make, and a sound stage was offered for a rollback

**Fixed.** LOSS

**Found by** a reviewer of [an earlier fix](away-holders-lose-steps.md).

**How it showed.** `lab sim --story disks --seed 3101521 --target --heavy` and `--story training --seed 9 --target`, once the judge checked the step that a pipeline goes back to:
the organiser was told that it must go further back than it had to. In `--story training --seed 3101581 --target --heavy`, `rollback --yes` also took a stage that had lost nothing back to its first weights.
In `--story archive --seed 3200576 --heavy`, a step was offered whose result the archive had, beyond a damaged file.

**Cause.** A state counted as within reach only if one disk had a snapshot, all results since, and their receipts, which a restart forgets.
And a peer that was stuck in one stage counted as stranded in the one that the next plan had for it.

**Fix.** While a stage stalls, disks list their results. The conductor pools those, and reads which of the last 32 steps aborted. A peer is stuck in its trainer's stage.
No rollback is offered while an archive lists the next result.

**Tests.** `TestAPipelineGoesNoFurtherBackThanAllDisksTogetherMust`, `TestAPeerThatIsStuckInOneStageStallsNoOther`, and the simulator's `checkFurtherBack`.

**Cost.** Up to 128 positions in a report during a stall. A result that is listed may be out of reach or another attempt's. The stage then stalls again, and the organiser is asked again.
