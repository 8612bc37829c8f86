# `recover` ran steps under replaced plans

**Found by** models testing `recover` from outside, in five ways.

**It showed** as steps at a replaced learning rate, as an open step without a plan, and as a peer that was given another stage's average.

**Cause.** Witnesses kept the last eight plans, and `recover` stretched the backup's over the gap. A first try's fresh plan also outnumbered all that a second brought.

**Fix.** Witnesses keep every plan from 64 steps before the hindmost stage's, and archives all. Each try pools them anew, and only the last makes a fresh one. A missing plan's steps get the next plan, and never the one before. After a way back, a step's receipts say in which stage a peer was.

**Test.** `TestEveryWayBackAgreesWithTheLedgerThatWasLost`.

**Cost.** A witness's inventory has some 40 bytes for each of those plans.
