# `export` succeeded with another model than the one asked for

**Fixed.** WRONG

**Found by** a model reading the documents and tests (W57, W34, K14).

**How it showed.** It exited with 0 after a warning if a newer file was damaged, an ended run had gone further, a restore had lost the step, or no coordinator answered.

**Cause.** Those were only warnings, which no script reads.

**Fix.** It writes nothing, unless `--step`, or in part `--offline`, asks for that. See [the rule](../306-the-model-that-was-asked-for.md). A last step that nobody has saved must still be replayed before it can be exported.

**Tests.** `TestALastStateThatNobodyHasSavedFailsTheExportUntilTwoNewcomersReplayIt`, `TestAnExportRefusesAStepThatARestoreHasLost`, `test_the_last_copies_are_set_aside_and_everybody_is_told`.

**Cost.** A script that exports with no coordinator needs `--offline`.
