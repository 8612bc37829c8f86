# A receipt counted a newcomer that its plan did not place

**Fixed.** PROMISE, WRONG

**Found by** a reviewer of the first fix, by reading and with tests.

**How it showed.** [The first fix for lagging stages](lagging-stage-skips-steps.md) gave a newcomer an *interim seat*: a newer plan added it to the older one. Its receipts named the older plan,
which does not list it, and the promise that plans never mix had been reworded to allow that. Tests then showed four more faults:

- Such a member that asked for its step from another stage, as it would after a move, was shown the other stage's receipt.
- A step opened with a seat that a plan was just taking back.
- A key that kept joining and leaving added a seat to all later plans each time.
- 151 newcomers made one group of 152, where the most is 64.

**Cause.** One version of a plan stood for several sets of seats, which neither the ledger nor the other readers of plans knew.

**Fix.** Interim seats are gone. A plan with a newcomer for a lagging stage begins sooner in that stage, as any plan begins, and receipts name it.
The ledger refuses it for a decided step, refuses receipts under the older plan from then on, and keeps it while it is in force. `Outcome` reads it. The promise is as it was.

**What lost.** Mending the four faults one by one left the receipts as they were. With one first step for all stages, the stage must skip or the newcomer wait,
since the others have stored that step under the older plan.

**Tests.** `TestANewcomerCountsInALaggingStageFromItsNextStep`, `TestANewcomerSitsInALaggingStageUnderThePlanThatPlacesIt`, `TestAPlanThatBeginsSoonerInAStageIsTheOnlyOneInForceThere`,
`TestNoStepIsDecidedWhileAPlanThatBeginsSoonerThereIsStored`, `TestTheControlsOfAPlanDoNotBeginSoonerInALaggingStage`, `TestACrowdInALaggingStageIsDividedIntoGroups` and `TestLaggingSeeds`.
The judge, the simulator and the audit again demand that a receipt's own plan places each member, and also that no step has a peer in two stages.

**Cost.** A plan no longer always begins at one step in all stages, though its controls do. It has a new field, `stage_first_steps`, which an older coordinator would ignore, and the ledger a key for each such plan.
All receipts wait while such a plan is stored. One plan begins sooner in at most 100 stages.
