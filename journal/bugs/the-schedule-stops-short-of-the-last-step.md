# The schedule published a model that stopped short of an ended run's last step

**Fixed.** WRONG

**Found by** a model reading the code.

**How it showed.** A run that had ended at step 100 had step 96 published, with no trouble in `status`. The last step then waited a whole period.

**Cause.** Only `export` asked whether the run had ended.

**Fix.** Both ask `exporter.Shortfall`. The schedule fails, and exports the last step as soon as the archive has it. It still replaces a model that was given up by any true one.

**Test.** `TestTheScheduleDoesNotStopShortOfAnEndedRunsLastStep`.

**Cost.** An export that falls due in a pause fails until that pause's checkpoint has come. Stages that have ended apart need `export --latest`.
