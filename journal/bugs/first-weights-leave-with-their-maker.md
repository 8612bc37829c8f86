# The first weights left with their maker before the first step, and the run could not begin

**Fixed.** HANG

**Found by** a tester of the archive's fixes, on real processes.

**How it showed.** A run with a sound archive is paused before step 1. One volunteer comes, hands in, and leaves for good. Later trainers whose first weights are other bytes
get an error, and `status` says `idle`. No committed step is lost.

**Cause.** A hand-in fixes the first weights, but an archive was given them only beside the deposit of step 1, and no parting peer stayed for a state of step 0.

**Fix.** An empty archive takes the first weights that the ledger names, while fewer than three peers have them. It asks the ledger itself, and sets them aside if that comes to name others, as after a revocation.
A hand-in fixes them only once the archive has them too, or after one deadline. A maker that leaves stays for the archive.
Without an archive, revoking the maker undoes them. The error says so, and each catch-up asks the ledger before it gives that error.

**Tests.** `TestFirstWeightsOutlastAMakerThatLeavesBeforeTheFirstStep`, `TestFirstWeightsReachTheArchiveBeforeTheyAreFixed`, `TestAnArchiveKeepsFirstWeightsOnlyWhileTheLedgerNamesThem`,
`TestALeaverStaysUntilTheArchiveHasWhatItCannotGetElsewhere`, and for the remedy `TestRevokingTheMakerOfLostFirstWeightsFreesAPeerThatHasGivenUp`.

**Cost.** The first hand-in of a stage of one or two waits for the archive's download, or one deadline if that cannot take them. The archive may download one more state of each stage.
First weights that it has stay the run's though their maker goes before it hands in, unless that one is revoked.

**Not built.** A fix that lapses when no holder answers would let a pause or a cut path replace weights on which gradients have been computed.
