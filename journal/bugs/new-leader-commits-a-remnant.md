# A new leader committed a remnant of a stage

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

**How it showed.** Seven of eight peers were cut off and the leader died. The next step committed with 12% of the weight, where the old leader would have aborted it.

**Cause.** A silent peer kept its last weight only if this leader had heard it.

**Fix.** The last receipt's members count, whoever has heard them. A successor takes their names from it too, so that the abort says who is missing.

**Test.** `TestASuccessorCommitsNoRemnantOfAStage`. The tests of lost steps had one peer of three go on alone after a restore, so it now has most of the weight.

**Cost.** A run that is started again with under half of a stage loses one step there, and one deadline.

**Attacked** by somebody else, by reading: an abort lists no members, so the rule costs one step and cannot recur. The tests of lost steps relied on a commit that the protocol forbids, and their checks are unchanged.
