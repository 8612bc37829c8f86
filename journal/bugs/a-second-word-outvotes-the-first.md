# A lone replica that computed a step twice outvoted the copy of its first, true state

**Fixed.** WRONG

**Found by** the simulator's sweep: `beginning` 1799218000402 `--heavy`.

**How it showed.** A stage's only member saved a step, and a joiner copied it. After a loss of power the member recomputed that step, with a mishap, and a second joiner copied that. Those two outvoted the first joiner, which had the true weights.

**Cause.** The only seat's word was taken for a step although another word of that step had been given out.

**Fix.** It is not taken while a peer of the stage has a copy of other bytes. The next joiner takes the copy, recomputes, or waits for the next step.

**Tests.** `TestAStagesOnlySeatIsNotBelievedTwiceForOneStep`, `TestALoneReplicaThatHasComputedAStepTwiceOutvotesNoCopyOfTheFirst`.

**Cost.** In that case, the member's state is vouched for only by the next receipt, a second replica, or its parting.

**What stays.** If the member goes on alone after the mishap, [it is believed](lone-replica-is-believed.md).
