# The first weights leave with their maker before the first step, and the run cannot begin

**Open.** HANG

**Found by** a tester of the archive's fixes, on real processes.

**How it shows.** A run with a sound archive is paused before step 1. One volunteer comes, hands in, and leaves for good. Later trainers whose first weights are other bytes
get an error, and `status` says `idle`. No committed step is lost.

**Cause.** A hand-in fixes the first weights, but an archive is given them only beside the deposit of step 1, and no parting peer stays for a state of step 0.

**What is mended.** Revoking that volunteer undoes its first weights, but nothing said so, and a peer that had given up never asked the ledger again.
The error now names the remedy, and each catch-up asks the ledger before it gives that error. That costs one call.

**Why it stays.** Two fixes were weighed, and neither was built. A fix that lapses when no holder answers would let a pause or a cut path replace weights on which gradients have been computed.
Giving the archive the first weights at the hand-in is the better one. But the conductor knows only a seat's word that they are fixed, and the archive's copy vouches for them, even after a revocation. That needs a sweep of the simulator.

**Test.** `TestFirstWeightsOutlastAMakerThatLeavesBeforeTheFirstStep`, and for the remedy `TestRevokingTheMakerOfLostFirstWeightsFreesAPeerThatHasGivenUp`.
