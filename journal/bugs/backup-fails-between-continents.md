# `backup` always failed with coordinators on three continents

**Fixed.** CRASH

**How it showed.** With 8 stages and round trips of 180 to 300 ms, it ended in "connection reset by peer: check the free space".

**Found by** a model testing the operator's tools from outside.

**Cause.** Before it read the copy, the command asked for the last receipts. Those were read stage after stage, for 10 s, and the coordinator waits 5 s for a reader.

**Fix.** The copy is read meanwhile, and all stages' receipts at once.

**Test.** `TestABackupIsCopiedWhileItsCallerIsBusy`.
