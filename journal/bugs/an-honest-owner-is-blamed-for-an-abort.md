# In a stage of two, the guard can abort a step and blame an honest owner

**Open.** MINOR

**Found by** [a storm](../601-the-storms-of-protocol-10.md), once in about 9,000 rounds.

**How it shows.** In `state` 60146 on `2c66073e`, step 23 had two members. One was cut off from the coordinator, and a slice moved to the other 3.2 s into the round.
The step then aborted, as "the members' gradients do not bear out the average in the slices of" that other, and the message suggested `revoke`. Both were honest. Nobody was suspended, and the next step committed.

**Cause.** Not proved. With two members, `suspects` in `guard/owners.go` takes sums that do not add up as certain. The member that was cut off may have had its last measures from before the slice moved. That file is as in `009f696a`.

**Test.** None.
