# `export` found no model on a read-only disk

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

**How it showed.** On a read-only mount `export` said that the archive had no whole model.

**Cause.** It opened each state for writing, and passed over those that it could not open.

**Fix.** It opens them for reading, removes nothing, and names a newer state that it cannot read, with the error.

**Tests.** `TestAnExportOnlyReads`, `TestAnExportNamesANewerStateThatItCannotRead`.

**Cost.** None.

**Attacked** by somebody else: the fix was read for kills, full disks and older folders, and its first proof passes.
