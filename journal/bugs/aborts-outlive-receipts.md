# Aborts pushed out the receipts that led from the archive's state

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

**How it showed.** After 4,096 aborted steps no newcomer could go on from an archive that was "up to date". At its next start the archive deleted its results, and had nothing to export.

**Cause.** Receipts were kept by their number and size, though an abort brings no new state. The archive took "too old to trace" for "of lost steps", and removed such results.

**Fix.** A stage keeps the receipts of its last 256 commits, and all since. To stay within the ledger's bytes, older aborts among them lose their lists of peers.
The archive moves states and results that are too old to `set-aside/too-old`, where `export` finds them, and results of lost steps to `set-aside/steps`.

**Tests.** `TestAbortsDoNotPushOutTheReceiptsOfTheLastCommits`, `TestStatesThatAreTooOldToTraceCanStillBeExported`. The first proof waited for the ledger to prune, which it
no longer does there, so it was run with a wait of 70 s in that place.

**Cost.** Format: the record of an abort's size has a mark, and aborts that an older version stored count as commits. An old abort's receipt may no longer say who was dropped.
The ledger is still bounded: to at least 500,000 aborts in a row divided by the stages, which with 8 stages and one abort a minute is 45 days. Beyond that the run cannot go on
from the old state, but no file is deleted, and a new run can start from the export.

**Attacked** by somebody else: read the abridging against the accounts, the peers' testimonies and a change of leader, and found nothing. The proof was not run again.

**Why the first proof cannot pass as written.** It waits until the ledger has deleted the receipts of steps 17 to 20, and then demands that a newcomer replays those steps. That deletion is the bug, and the fix that it suggests would not do it either.
Somebody else has checked that: as written it fails only in that wait. With a wait of 130 s in its place, after 4,200 aborts, the ledger still has step 1, a newcomer reaches the archive's state, and a restart sets nothing aside.
