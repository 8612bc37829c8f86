# The ledger forgot checkpoints while their archive was away

**Fixed.** LOSS

**Found by** a model testing the operator's tools from outside.

**How it showed.** With the ledger's records at their bound, the archive was off for some hundred steps. `rewind` to the step before an edition then found no checkpoint, though the file was there.

**Cause.** Records were spared only for files that somebody who answered had.

**Fix.** Those on which editions began always stay, and so do those that an archive had when it was last heard.
A leader that has never heard the archive still knows only the former.

**Test.** `TestTheLedgerKeepsTheRecordsOfWhatAnAbsentArchiveHas`.

**Cost.** None.
