# A rolling upgrade from version 6 waited for ever, and advised a restore

**Fixed.** HANG

**How it showed.** The first upgraded coordinator never became ready. Its log said that the other two did not answer, and to restore a backup if they were gone.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** The two versions have no protocol in common, and the documents said so only of version 5. A refusal for that passed for silence.

**Fix.** The documents say to upgrade all at once. A coordinator that waits, and has been called by one of another version, says which that is and to upgrade the older.

**Test.** `TestAnUpgradedCoordinatorSaysThatItWaitsForOlderOnes`.

**Cost.** None more. The run stands still during that upgrade.
