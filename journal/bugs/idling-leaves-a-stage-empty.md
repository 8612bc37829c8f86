# Placement left a stage empty because it had idled the spare peers

**Fixed.** HANG

**Found by** the review of `394f3b0`.

**How it showed.** With nine peers of mixed uplinks for eight stages, plan after plan left one stage without any.

**Cause.** Up to half of the peers could be idled, however many stages there were.

**Fix.** No choice of idled peers is considered that leaves fewer workers than stages.

**Test.** `TestIdlingLeavesEveryStageAWorker`.

**Cost.** In such small swarms a slow uplink works, and the steps wait for it.
