# A lone replica's gradients count for 400 steps before a second machine checks its weights

**Fixed**, as far as can be. WRONG

**Found by** [reading](../603-attacking-the-arguments.md#a-lone-replica).

**How it shows.** A production stage has one member, and an archive that only stores. The member gets an update wrong, and again as it repeats it. Its later gradients are those of wrong weights, and stay in the model.

[Storms](../601-the-storms-of-protocol-10.md) then showed it on real processes, for 56 steps. In `state-noise` 60153, one step counted even beside the archive's script, as no step waited for that.

**Fix.** In production, a lone member's step now waits until its deadline for a script that is one result behind. Four storms then made a lone member err 13 times, and no gradient of wrong weights counted.

Otherwise [the replay finds such steps, and the run pauses](../623-steps-on-wrong-weights.md). That page shows why they cannot be kept from committing.

**Test.** `TestALoneMembersStepWaitsInProductionForAScriptThatKeepsUp`, and those of that page.
