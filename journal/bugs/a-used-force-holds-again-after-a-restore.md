# A used force held again after a restore

**Found by** a model testing `recover` from outside.

**It showed** with `SWARMWEAVE_FORCE` left in a service's variables: the restored ledger gave up every step since the backup.

**Cause.** The word's use was noted only in the lost folder.

**Fix.** A folder from `restore --recover` begins with the word noted as used. On an empty folder it starts the coordinator, and gives nothing up. An old image from before the word was used still cannot tell it from a fresh one.

**Test.** `TestARestoredLedgerOnlyListensUntilItIsRecovered`.

**Cost.** To force such a folder at its first start, delete the file that the log names.
