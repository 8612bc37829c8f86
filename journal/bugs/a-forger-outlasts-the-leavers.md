# At a run's end, one key could dispute every sound save in turn, and write the last checkpoint

**Fixed.** WRONG

**Found by** the simulator: `lies --heavy` 700002748, `lies --heavy --target` 700005580, `states --target` 700000642 and 610004138, `archive --ahead` 77035.

**How it showed.** Trainers ended without saying `last`, and two or three peers had the same sound save. The last step got no checkpoint, or the forger's own, as `once`.

**Causes.** A leaver was let go once two others had any save. One that was disagreed with hid its save for a replay that no trainer was left to make, and so was let go too.
After two disagreements the step was given up, though the third pair had not been tried.

**Fix.** A leaver's save is wanted until a file is agreed, and calls for that checkpoint at once. A peer in doubt still shows its save if it is leaving, or its trainer has finished. That is tried against both other savers', and never believed alone.

**What failed.** To let it go once two who stay have the same digest: a forger echoes one. To keep it while an archive replays: it waited its minute, and exited with an error (`TestALeaverDoesNotWaitForAnArchivesReplay`).

**Tests.** The first four seeds, and `TestATrainerThatHasFinishedLeavesItsDoubtedSaveForAThirdKeyToBearOut`. By its log, that case once failed `TestTheLastStepIsExportedThoughTheNewcomersThatReplayItSaveOtherBytes` under load.

**Cost.** When one of a stage's three savers leaves, there is one more checkpoint, and it waits for that.
