# `restore` asked nothing beside a live run, and made a run of three one of one

**Fixed.** LOSS

**Found by** a model reading the documents (K71, W49, W50).

**How it showed.** By reading: a restore without `--trial` made a ledger that can stop the live one, and said so only afterwards. Without `--coordinators` no other could ever join.

**Cause.** Its defaults.

**Fix.** It is [always refused without `--yes`](../540-a-runs-terms.md), but for `--trial`. At first it asked only while the run answered, which missed one that had moved or was cut off. It keeps the backup's number of coordinators.

**Tests.** `TestARestoreNeedsAWordThoughTheRunIsSilent`, `TestARestoreKeepsTheNumberOfCoordinators`.

**Cost.** Up to 6 s for addresses that do not answer, as it still says whether the run does.
