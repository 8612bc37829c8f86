# The plan was not rebuilt when 5% of the peers left

**Fixed.** PROMISE

**Found by** a model holding the documents against the brief (B19).

**Cause.** A turnover was worth a plan by itself only from one peer in 16. So 32 deaths among 640 could wait ten minutes for one, unless a move gained.

**Fix.** It is one in 20.

**Test.** `TestInALargeRunDeathsGetNoPlanAndNewcomersComeInBatches`, whose bound was the bug.

**Cost.** Up to a quarter more plans under churn, by reckoning.
