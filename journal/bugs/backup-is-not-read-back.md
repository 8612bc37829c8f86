# `backup` checked the files that it had copied, and not the copy

**Fixed.** LOSS

**Found by** a tester of the operator's tools, by reading. The test below then showed it.

**How it showed.** A read that went wrong while the backup was written gave a file that no restore takes, or wrong first weights. `backup` succeeded, and the archive let the last good one's state go.

**Cause.** It checked the ledger before it read it again to send it, and the first weights in the coordinator's folder.

**Fix.** It reads its own file back as a restore would, before it moves the pin.

**Test.** `TestABackupIsCheckedAsItWasWritten`.

**Cost.** Every backup needs room for the database beside it for a moment, up to 540 MB.
