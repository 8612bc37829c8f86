# `export --step` gave a lost step for the run's own

**Fixed.** WRONG

**Found by** a model testing checkpoints from outside, on real processes.

**How it showed.** A restored run trained its own step 48, which was thinned out. `export --step 48` wrote the lost weights, warned, and exited with 0.

**Cause.** `--step` both named a step and waived every doubt.

**Fix.** Once the run has decided that step again, `export` fails, and names the lost state's file. A rewound step is still given, as its number is never used twice.

**Tests.** `TestALostStepIsNotGivenForTheRunsOwnOfThatNumber`, and `TestAnExportRefusesAStepThatARestoreHasLost`, which used to accept the warning.

**Cost.** Such a state can no longer be exported. Without a coordinator, only the archive's own receipts can tell.
