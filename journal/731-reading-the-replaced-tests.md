# Reading the replaced tests

[The new step](530-the-new-step.md) removed 114 tests, and changed all three judges. A model that wrote none of it read the changes since `825b2425`, and asked of each: is its property gone by design, held as strictly elsewhere, or lost?
**No check of an average, a count or a state was lost.** One rule on plans had been dropped, and is back.

## What was lost

| | Now |
| --- | --- |
| The simulator no longer held a parcel's frames to the acknowledged plan. Only notes had needed that excuse | **Put back** for activations and gradients. The training, ring, hang, churn and both overlap stories pass |
| Slow links and a slow relay cost no microbatch: six tests, and `TestASlowRelay…`. The station's port has no conductor, whose patience is what could fail | **Put back** as `TestSlowLinksCostTimeButNoStepOrMicrobatch`, with three swarms in place of twelve. It holds. But **behind one relay of 2.5 Mbit/s, a sound worker is fenced** in one or both of two steps, which the test allows |
| A leader's pause uses up no wait; a slow trainer leaves its round the whole deadline | **Put back** in the conductor's `patience_test.go`. They pass |
| Uneven crews: five cases with one fast feeder, and passes of 20 s | **Put back**, with three of the five, as `TestABadVolunteerBehindALoneFeederCostsNoStep` and `TestPassesThatTakeLongerThanAStallAreNotTakenForOne`. The first [found a bug](#two-fences-for-one-stall) |
| The real job's full links are not taken for a stall, and its calm step takes one pass for each cell | **Not put back**, as only the deleted simulator could play that job quickly |
| Probes: one that lied is forgotten, an underrated link is found out, and a probe keeps to the volunteer's limit | **Not put back.** The code is still there. They guard speed and a courtesy |

My first port was harsher than the old tests: uplinks of 40 kbit/s that are believed to have 8 Mbit/s, and parcels that take 10 s. All six such swarms aborted their first step as `overdue`, with nobody at fault.
Neighbours behind a full link count as unheard, so cells went back and forth. I then took the old tests' rates. The dealer was not tried on that link.

### Two fences for one stall

The step fences a seat that has got no further for 8 s. The conductor fences the likeliest swallower once nothing has moved for 8 s. The first did not restart the second's clock, so 28 ms later it fenced the sound worker that had just taken the cell over.
If that was the one feeder, its stage was left to slow workers, and the next step was still open after 570 s. A fence now counts as a move.

## What is looser

| | |
| --- | --- |
| The simulator excuses a step with any fence from the deadline and the stragglers' rule, in all stages. It also stops a round's clock until the last stage's has started | The hard end still holds. `lab run` excuses only a repair and its stage, and the conductor's tests hold a repair to its own deadline |
| One bad volunteer without overlap is tried only with more seeds. Pauses have three lags in place of five. "Asked again and again" has no port | The limits are the same. Run once without overlap, all cases passed |
| Four marked seeds became `TestPipelinesThatOnceStoodStillGoOn`, which plays one retake of each where two had 200. One marked seed begins at retake 4 in place of 2 | It allows no violation at all. Seeds take other courses under the new step, so one retake shows little. I played 125 and 44 of those two: neither symptom showed. Retake 238 of 470000056 aborts a step though every stage has a sound worker |
| The audit's swarm `released` has trainers that contribute | Releases are gone. Other pipelines keep the old scripts |
| `FuzzStation` garbles no orders | The peer's fuzzer does |
| No planted bug has a station take a parcel of another step | `TestOnlyAParcelThatWasAskedForIsRead`, and the judge compares each task's bytes |

## Held elsewhere

| Old | New |
| --- | --- |
| Storms of the dealer: no microbatch twice, none with other bytes, deaths mended under new leaders, in rings and with overlap | `TestChaos`, the search, `TestChurnSeeds`, `TestALostWorkerCostsNoStepAndNoSentence`. They allow no lost microbatch, which is stricter |
| Stages that count different microbatches abort, and the barrier's tests | `TestAReceiptMustBeOneBatch`, `TestAStageWithoutWorkersAbortsTheStepInAll`, `outcome`'s tests, and the judges' `checkBatch` and `one_batch`. All aborts now strike voters off by one path |
| Liars, swallowers, drips, claims of slowness, a key that spoils the batch | `TestNobodySpeaksForAnotherSeat`, `TestAnImpossibleAccountIsFenced`, and the conductor's `repair_test.go`, with the same ten deadlines and four aborts in 18. A swallower's step must now be whole, and not half. The liars are scripted, and run no real station |
| Relays, cuts, lost frames, a neighbour's memory, hung trainers, spares | The station's `transport_test.go` and `desk_test.go`, and `TestAReserveWorksOnlyIfNobodyElseCan` |
| Four Python tests in which weights change amid a step, and it aborts | The step is now repaired, so they hold the final weights to one process's. Three also want no weight from that replica. That is stricter |
| `TestWorkAheadOfAnAbortIsRefusedAndDoneAgain`, `TestAPeerThatIsRevokedWhile…` | The same refusal and abort, read from a receipt in place of a text |
| `TestALoneMembersWrongState…` | Only adds checks |
| The judges' rules on a plan that takes a step over, and on aborts for a small batch | Every open step is held to the plan in force, and `checkAbort` wants a true cause |

## Gone by design

The census, a new dealer's numbers, a microbatch dealt twice at most, leads and releases, and a step that aborts because a stage has no trainer.
So is `TestACutThatEndsJustAfterTheMicrobatchesCostsNoPlace`: the round waited for such a peer because its loss aborted the step. Its cells are now repaired.
