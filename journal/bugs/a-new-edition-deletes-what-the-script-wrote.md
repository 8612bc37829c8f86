# A new edition deleted what the script had written

**Fixed.** LOSS

**How it showed.** A published script's `results.csv`, in its working folder, was gone after the next `publish`.

**Found by** a model testing `publish` and `volunteer` from outside.

**Cause.** The sweep of old code removed that whole folder.

**Fix.** It removes the files that are still as the bundle has them, Python's caches, and empty folders.

**Test.** `TestWhatAScriptWroteOutlastsItsCode`.

**Cost.** A script's files take room until their owner deletes them. So does the code of a damaged or countersigned bundle.
