# Old weights were exported with a newer config, even a refused one

**Fixed.** WRONG

**How it showed.** After an edition had changed `rope_theta`, `export --step 16` had the new value. So had every export once the archive was started with a script that the run refused.

**Found by** a model testing the operator's tools from outside.

**Cause.** `export_with` overwrote the one folder `model-files`, before the recipe was checked.

**Fix.** It writes to `edition-files/N` once edition N has accepted the script. An export takes the edition from its state. It fails if that edition has no files though an earlier one has.

**Test.** `test_an_export_has_the_config_of_its_own_step`, `TestNoEditionGetsTheFilesOfAnother`.

**Cost.** The archive's script must have started in an edition before its steps can be exported. For what an older release left in `model-files`, see [a later find](an-export-gets-another-editions-files.md).
