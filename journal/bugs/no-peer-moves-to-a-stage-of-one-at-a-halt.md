# An edition waits for a stage of one, though other stages have peers to spare

**Fixed.** MINOR

**Found by** [the storms](../710-the-storms-of-the-new-step.md): `overlap-noise` 71820 and 71423, and `pipeline` 71909.

**How it shows.** In production, a stage has one machine when new code is published, and the other stages have three or more. The run stands still until the organiser acts.
In two of the swarms all volunteers had just come back with empty disks. In the third, the stage's member had made five steps alone. `status` says `stalled`, and names `set --edition`.

**Cause.** The edition needs a second computation of the last state, and [nobody is moved during its halt](../360-an-edition-begins-at-its-halt.md), but for one peer into an empty stage.

**Fix.** At a halt, a stage that could not settle its checkpoint gets a second peer from one that has three: in production any stage of one, and in a trial one whose peer is a newcomer or is disputed. The mover replays from the last settled checkpoint.

**Tests.** `TestAProductionEditionBeginsThoughAStageIsDownToOneMachine`, which stood still before, and `TestOnlyInATrialDoesOnePeerSufficeAtAHaltAndOnlyAMemberOfTheLastStep`. The simulated organiser no longer calls an edition off while any stage has three.

**Cost.** The halt lasts until the dead have been silent for 8 s, and the mover has fetched a state and replayed. [The list of needs](../1020-a-stages-needs.md) has since replaced this rule.
