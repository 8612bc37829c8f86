# A variable that forces acts again on an image from before its use

**Partly fixed.** LOSS

**Found** by a model testing `recover` from outside, after [entry 1000](../1000-a-ledger-in-doubt-only-listens.md) had suspected it.

**It showed** if `SWARMWEAVE_FORCE` stays set after its one start, and the disk then goes back to an image from before that. Steps 6 to 20 were given up, though every witness was there.

**Cause.** Only a file in the coordinator's folder [notes that the word has been used](force-holds-at-every-start.md). The image lacks it, so the start looks like the first.

**Fix.** [A forced start first listens](../1171-late-witnesses.md#a-force-from-before-the-image) for 6 s. If a witness or the machine's memory knows of a pardon that the disk lacks, the word is ignored, and the log says how to give it anew.

**What stays.** If none of those is there in that time, it still acts. A peer of 0.3.0 tells of a pardon only by a deal.

**Tests.** `TestAForceThatWasUsedGivesNothingUpOnAnEarlierImage`. `TestAWordThatWasUsedDoesNotActOnAnEarlierImage` has no witness, and is marked.
