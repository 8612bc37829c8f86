# Two seeds of pipelines fail

**Open.** MINOR

**Found by** sweeps of the simulator.

| `lab sim` | How it shows | Cause |
| --- | --- | --- |
| `--story churn --seed 103` | Step 8 aborts as `refused twice`, though every stage has most of its workers | Two workers of a stage compute NaNs at once, and one is given the other's cells. The judge may be too strict |
| `--story training --ahead --deep --seed 41` | Stage 2 holds step 1 up for over the judge's 30 s, while microbatches still go on | Not traced |

Seven retakes of each pass. Seed 23 of `churn` failed on an earlier build. It and seven retakes now pass, but no fix is known, so its story may only have changed.

**Fix.** None yet.

**Tests.** `TestChurnAbortsNoStepAsRefusedTwice` and `TestThreeOpenStepsHoldNoFirstStepUp`, marked as expected to fail.
