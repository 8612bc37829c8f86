# Two leaders can deal the same samples in one step

**Open.** MINOR

**Found by** the author of [the fix for numbers that jump](bug-microbatch-numbers-jump.md). A test then showed it.

**How it shows.** The leader changes amid a pipeline's step. A few microbatches of the new one have the same number, within the step, as some of the old one's. Their samples count twice, in every stage alike.

**Cause.** The new leader goes on from the count of microbatches that the first stage has reported. Others may be with a peer that has yet to report, or the old leader may still be dealing.

**Why it stays.** Numbers beyond the step's are another step's samples, which was the older bug. To be sure of none twice, the new leader would have to wait for every peer of the first stage, even one that is cut off, or abort the step at each handover. Neither was built.

**Test.** `TestANewDealerRepeatsNoNumberWithinTheStep`, marked as expected to fail.
