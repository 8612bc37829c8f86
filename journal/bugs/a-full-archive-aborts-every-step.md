# An archive that stayed full had a small stage abort step after step

**Fixed.** PROMISE

**Found by** a model reading the code.

**How it showed.** With a deadline of 3 s, a second step aborted 13 s after the first, and its data was skipped. The stage was to wait.

**Cause.** A failed write was forgotten after 10 s, and nothing is written while the stage waits.

**Fix.** A deposit that could not be written stands until a trial file of its size has been synced.

**Test.** `TestASmallStageWaitsForAsLongAsItsArchiveStaysFull`.

**Cost.** A trial write, unless the disk says that it has no room. The open step still aborts, and one more after each restart of a full archive.
