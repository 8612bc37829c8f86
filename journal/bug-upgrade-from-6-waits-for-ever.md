# A rolling upgrade from version 6 waited for ever, and advised a restore

**Fixed.** PROMISE: the wrong instructions and the wrong advice. The wait is a cost of the protocol

**How it showed.** The first upgraded coordinator never became ready. Its log said that the other two did not answer, and to restore a backup if they were gone.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** The two versions have no protocol in common, and the documents said so only of version 5. A refusal for that passed for silence.

**Fix.** The documents say to upgrade all at once. A coordinator that waits, and has been called by one of another version, says which that is and to upgrade the older.

**Test.** `TestAnUpgradedCoordinatorSaysThatItWaitsForOlderOnes`.

**Why the wait stays.** What is promised is that programs work together if their versions overlap, and that one which is refused says so. Version 6 keeps rules that can lose a model, so version 7 must not speak it, and no rolling upgrade between the two can be.
The wait loses nothing, and ends when the others are upgraded. The harm was the advice to restore, which gives steps up, and a guide that said to wait.

**Cost.** The run stands still during that upgrade.
