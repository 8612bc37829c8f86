# An archive's recurring error that no sketch showed was unseen

**Fixed.** WRONG

**Found by** the author of [a fix](faulty-archives-weights-become-the-model.md).

**How it showed.** On real processes, a script that saved other weights than it had sketched made the checkpoint against two sound volunteers. The export had a weight of 679 for 13.

**Cause.** Nobody but the archive compared its file.

**Fix.** [One of two members must second it](../350-a-second-for-the-archive.md). If both differ, they write the step, and the archive's audit pauses the run.

**Test.** `TestAnArchivesErrorThatNoSketchShowsDoesNotReachTheModel`, `TestAnArchivesFileNeedsOneOfTwoMembersToSecondIt`.

**Cost.** Unless a member has the same bytes, each of the archive's checkpoints waits for a comparison. Two keys in league can pause the run, or have volunteers write a checkpoint within the audit's tolerance.

**Beside one member**, a trial's archive checks only itself. In production that member is its checker, by [the rule of two machines](../550-two-machines.md) (`TestAnArchivesErrorThatOnlyItsOneMemberCanSeeIsNotExported`).
