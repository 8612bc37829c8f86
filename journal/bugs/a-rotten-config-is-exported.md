# A flipped bit in a configuration was exported

**Fixed.** WRONG

**Found by** a model testing the operator's tools from outside.

**How it showed.** One bit of the archive's `edition-files/0/config.json` flipped, and `export` gave a `rope_theta` of 30,000 without a word.

**Cause.** `export_with` left no digests.

**Fix.** It leaves each file's SHA-256. An export writes the very bytes that it has checked, or fails. The script writes them anew at its next start.

**Tests.** `TestNoFlippedBitOfAnEditionsFilesIsExported`, `test_an_export_has_the_config_of_its_own_step`.

**Cost.** Whoever edits those files must delete the digests. What a person has put there is not checked.
