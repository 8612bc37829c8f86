# A stage that was two steps ahead of another was archived unchecked

**Fixed.** WRONG

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Two stages passed no microbatches, their machines rounded differently, and one was two steps ahead. Every `backup` failed, with no fault.
One member's forgery reached the export in 4 runs of 9, though two honest members had saved that step.

**Cause.** The archive takes the newest step that all stages have, and has one key's bytes compared with what the others have saved. In the leading stage that step was already the third newest, and only the chosen copy was kept.
With nobody left to ask, the archive counted on it.

**Fix.** All savers keep that step while an archive lacks it, for up to 32 steps. If only the giver still has it and a later state can be checked, it is no common step, and an archive that has just fetched it lets it go.
Each stage's own newest is then taken, as when they are further apart. A pipeline's common step always counts, since it could go back to no other.

**Tests.** `TestAStageThatIsAheadKeepsAllItsSavesOfTheStepThatAnArchiveIsToTake`, `TestAnArchiveTakesNoStateOfAStageThatIsAheadOnceTheOtherSavesAreGone`.

**Cost.** The savers of a leading stage keep a third state for a while. With states of 256 MiB or more they do not, so such stages are more often exported at different steps while they run.

**Attacked** by somebody else: 30 backups and three runs with a liar held. Once in 13 runs, a second archive that was started late kept a state that no probe had checked, and one backup failed for that.
That was [another bug](an-open-comparison-hides-the-next.md).
