# An export that was tried again kept the first try's configuration

**Fixed.** WRONG

**Found by** a model testing the fixes from outside.

**How it showed.** `export ./model` failed on a full disk in edition 1. In edition 2 the same command succeeded, with the new weights and the old `config.json`.

**Cause.** The edition's files are written first, and one that was there already was left alone.

**Fix.** The export fails if such a file differs from the edition's.

**Test.** `TestAnExportThatIsTriedAgainKeepsNoFileOfAnotherEdition`.

**Cost.** A configuration of the organiser's own must be put there after the export.
