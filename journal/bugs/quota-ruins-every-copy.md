# At etcd's quota, every copy counted as damaged

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

etcd stores an alarm when a database reaches its quota. Our check knew no such entry, so all copies went into quarantine for good.

**Fix.** There is no quota any more; a full disk is survived already. A ledger that has the alarm is sound, can be
backed up, and is disarmed as it opens. While an alarm is in the database or the log, a transaction need not have left its marker.

**Test.** `TestALedgerThatWasOnceFullIsNotDamaged`.

**Cost.** Only pruning and the disk bound the file.

**Attacked** by somebody else: the proof passes again. Read the alarm's way through the checks, backups and a start, and found nothing.
