# The schedule published an export that was damaged while it waited

**Fixed.** WRONG

**Found by** a model testing the operator's tools from outside.

**How it showed.** `--publish` failed, one bit of the export flipped, and the retry published a weight that was off by 1.9.

**Cause.** Nothing read the folder again.

**Fix.** The list has the digests of the last export's files, which are checked before each command, and after the upload. An export that fails is written and evaluated and published again, and stays until then.

**Test.** `TestAnExportThatIsDamagedWhileItWaitsIsWrittenAgain`, `TestAnExportThatIsDamagedDuringItsUploadIsPublishedAgain`.

**Cost.** Four more reads of each export. A command may add files, but no longer change the export's own. Damage during an upload is public until the next has replaced it.
