# A database could lose its last transactions unnoticed

**Fixed.** LOSS

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

If the log had no applied transaction since its snapshot, nothing showed that a stopped member's database had lost its last ones whole.

**Fix.** After a snapshot of its own, the entries before it are read from the log's files. With a copy or a restore, the file
`ledger/reach` notes the revision that it had. A folder without that file is read as before.

**Test.** `TestAStoppedMemberMissesItsLastTransaction`.

**Cost.** One more verification for each copy, and one small file.

**Attacked** by somebody else: read for a sound copy that would be called short, after a refused copy, a restore or a database ahead of its log, and found none.
