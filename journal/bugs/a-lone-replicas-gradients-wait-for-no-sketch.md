# A lone replica's gradients count for 400 steps before a second machine checks its weights

**Fixed.** WRONG

**Found by** [reading](../603-attacking-the-arguments.md#a-lone-replica).

**How it shows.** A production stage has one member, and an archive that only stores. The member gets an update wrong, and again as it repeats it. Its later gradients are those of wrong weights, and stay in the model.

[Storms](../601-the-storms-of-protocol-10.md) then showed it on real processes, for 56 steps. In `state-noise` 60153, one step counted even beside the archive's script, as no step waited for that.

A model testing the ready trainer from outside then had 140 such steps published.

**Cause.** A step could commit on one machine's sketch. A first fix only waited until the deadline for a script that was one result behind, and [had the replay find the rest](../623-steps-on-wrong-weights.md).

**Fix.** In production [two computers must agree on a step's weights](../1010-two-computers-bear-the-weights-out.md).

**Tests.** `TestALoneMemberWaitsForASecondComputer`, `TestALoneMembersStepWaitsInProductionForAScriptThatKeepsUp` and `TestReplicasOnOneComputerNeitherSecondEachOtherNorOutvoteAnother`.

**Cost.** A stage's only volunteer waits for a second, or for the archive's script.
