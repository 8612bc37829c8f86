# A round had no clock until a member handed in

**Fixed.** HANG

**Found by** the review of `394f3b0`.

**How it showed.** The hand-in of a peer that was left out as too slow was never answered if the members' trainers had died. A pipeline's stage in which nobody handed in held all the others for ever.

**Cause.** Only a member's hand-in started the clock.

**Fix.** Any seat's does. If none has come a deadline after the dealer ended a stage's microbatches, the clock runs from that end.
It does not while no peer there has a way to the stage's state, as that wait is for data that would otherwise be lost.

**Tests.** `TestTheHandInOfAPeerThatIsLeftOutIsAnsweredByTheHardEnd` and `TestAStageInWhichNobodyHandsInEndsOnceItsMicrobatchesAreOver`. The simulator's judge starts its clock at any seat's hand-in too.

**Cost.** A quick trainer behind a slow link now starts the members' deadline.

**Attacked** by somebody else: with the judge as strict as before, and trainers that are slow to hand in. That found [a bug](late-hand-ins-lose-their-deadline.md).
