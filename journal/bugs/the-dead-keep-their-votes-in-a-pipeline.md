# The dead keep their votes when another stage aborts the step

**Fixed.** MINOR

**Found by** the simulator, in `archive --target` 610007179 and five more seeds.

**How it showed.** After an abort, a stage still waited out its deadline for voters that were dead.

**Cause.** Only a stage's own abort struck off the silent. A commit that became an abort for another stage's sake did not.

**Fix.** Both do.

**Test.** `TestAnAbortForAnotherStagesSakeStrikesOffTheSilentVoters`.

**Cost.** None.
