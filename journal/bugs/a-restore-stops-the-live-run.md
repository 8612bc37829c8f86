# `restore` asked nothing beside a live run, and made a run of three one of one

**Fixed.** LOSS

**Found by** a model reading the documents (K71, W49, W50).

**How it showed.** By reading: a restore without `--trial` made a ledger that can stop the live one, and said so only afterwards. Without `--coordinators` no other could ever join.

**Cause.** Its defaults.

**Fix.** It is refused while a coordinator that the backup names answers with the run's key, unless `--yes` is given. It keeps the backup's number of coordinators. See [the decision](../307-words-that-hold-once.md).

**Tests.** `TestARestoreIsRefusedOnlyWhileTheRunAnswers`, `TestARestoreKeepsTheNumberOfCoordinators`.

**Cost.** Up to 6 s for addresses that do not answer. A run that has moved to other addresses, or is cut off, is not seen.
