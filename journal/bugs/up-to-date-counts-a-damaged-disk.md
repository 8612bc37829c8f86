# `--up-to-date` counted a damaged ledger, and receipts were lost

**Fixed.** LOSS

**Found by** a model testing fixes from outside.

**How it showed.** One of three had lagged, one had a flipped bit, and the third started 20 s late. The first two went on without 14 committed steps.

**Cause.** When logs were compared, that word was `--force`.

**Fix.** It takes a majority of logs that know their own identity. Copied files may be among them.

**Test.** `TestVouchingCountsNoDiskThatHasLostItsLog`.

**Cost.** With one disk damaged and one gone for good, only `--force` goes on.
