# Where new data begins

A sample is a place in an endless stream, shuffled anew for each epoch. The place was the run's. So data that came in mid-run began amid an epoch and went on in the next, and a fifth of its first pass came twice.

**Data-parallel runs** are dealt their places by the ledger. Its one counter must stay, as peers testify to it against an old ledger. Each dataset now also notes how many places went to others. An older record has 0 there, and so goes on where it was.

**A pipeline** counts microbatches, and its first and last stage must reach the same sample without speaking. None of these was measured:

- *Count from the edition's first step.* An edition that only changes the rate would begin the data again.
- *Let the first trainer note the data's beginning in the ledger.* A restore could lose that note while some trainers still hold it. The stages would then have different samples, which is worse than the bug.
- *One order for all epochs.* Any stretch of the data's length is then a whole pass, wherever it begins, and nothing is stored. Taken, but only for data or a seed that is not the run's first. So a run that never changes its data has the same samples as before.
