# A trainer that hung in a task held the pipeline for an hour, or for ever

**Fixed.** HANG

**Found by** the review of `394f3b0`.

**How it showed.** With equal shares, or as its stage's only worker, a hung trainer was waited for without end. Otherwise one more microbatch for it could make the wait 50 times the hang.

**Cause.** A station's rate falls while a task is overdue, and the dealer worked its patience out from that rate.

**Fix.** Patience goes by tasks that have ended. Whatever one peer claims, it is at most ten deadlines, or more only if the median peer is that slow.
The falling rate still turns work away from the peer.

**Tests.** `TestAHangBuysNoTime` and `TestNoClaimOfSlownessHoldsAStepForMoreThanTenDeadlines`.

**Cost.** A task that takes over a deadline and some seven times its whole way through the pipeline loses its microbatches. A shift has two more fields.

**Attacked** by somebody else: the limit [cut slow steps short that were still moving](slow-step-is-cut-short.md).
