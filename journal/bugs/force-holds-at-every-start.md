# A `--force` that was left in a variable held at every start

**Fixed.** LOSS

**Found by** a model reading the documents (K5, W51).

**How it showed.** By reading: the guide set it in the service's variables, and advised it for waits in which nothing need be given up.

**Cause.** Nothing noted that it had been used, and there was no milder word.

**Fix.** It is ignored from its second start in a row, and logs each stage's last step and how far that is known to have come. `--up-to-date` ends those waits, and pardons nothing. See [the decision](../307-words-that-hold-once.md).

**Tests.** `TestForceHoldsForOneStart`, `TestAStateWithoutAHistoryIsRefusedWhereAnOldDiskWentOnUnnoticed`.

**Cost.** A file `used-word` in the coordinator's folder. An image from before the forced start lacks it. Either word still loses receipts if a disk was old after all, and no witness is there.
