# An edition waits for a stage of one, though other stages have peers to spare

**Open.** MINOR

**Found by** [the storms](../710-the-storms-of-the-new-step.md): `overlap-noise` 71820 and 71423, and `pipeline` 71909.

**How it shows.** In production, a stage has one machine when new code is published, and the other stages have three or more. The run stands still until the organiser acts.
In two of the swarms all volunteers had just come back with empty disks. In the third, the stage's member had made five steps alone. `status` says `stalled`, and names `set --edition`.

**Cause.** The edition needs a second computation of the last state, and [nobody is moved during its halt](../360-an-edition-begins-at-its-halt.md), but for one peer into an empty stage.

**Test.** None.
