# An archive that was paused or restarted before its probe counted on a forgery

**Fixed.** WRONG, SECURITY

**Found by** a tester of the states, on real processes.

**How it showed.** One of three members saved a forgery. The archive was paused or killed for 8 s just after that had arrived. `export` then gave it, and newcomers trained on from it, though both honest members had stayed.

**Cause.** A silent archive has nothing kept for it, so the savers deleted that step. With nobody left to ask, it counted on the file. After a restart it sealed any whole file, compared or not.

**Fix.** If nobody can check a fetched file any more and a later state can be checked, the archive lets it go, in any kind of run and whether or not its giver still has it.
At a start, an agreed state of one key's that was never sealed is set aside.

**Tests.** `TestAnArchiveThatWasSilentTakesALaterStateThanOneThatNobodyCanCheckAnyMore`, `TestAnArchiveThatIsKilledBeforeItHasComparedAStateDoesNotCountOnIt`, `TestAnArchiveThatIsTooLateEachTimeStillGetsAStateNowAndThen`.

**Cost.** One more fetch of a state. A kill in that moment leaves a file in `set-aside`, [even the last copy](a-restarted-archive-sets-the-last-copy-aside.md).

**What failed.** To do so [always](an-absent-archive-keeps-a-state-unchecked.md).
