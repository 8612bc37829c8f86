# A backup's last pin made `recover` demand `--force`

**Found by** a model testing `recover` from outside, in 2 of 50 drawn sequences.

**It showed** when the disk was lost within half a second of a change of the controls, with every witness there.

**Cause.** The next receipt's proof named that version, and nobody had copied it yet.

**Fix.** A command now succeeds only once it is copied. So in a run at protocol 11, `recover` goes on without such a change once everybody has called, and says so.

**Test.** `TestEveryWayBackAgreesWithTheLedgerThatWasLost`, which allows no such wait.

**Cost.** None.
