# A variable that forces acts again on an image from before its use

**Open.** LOSS

**Found** by a model testing `recover` from outside, after [entry 1000](../1000-a-ledger-in-doubt-only-listens.md) had suspected it.

**It shows** if `SWARMWEAVE_FORCE` stays set after its one start, and the disk then goes back to an image from before that. Steps 6 to 20 were given up, though every witness was there.

**Cause.** Only a file in the coordinator's folder [notes that the word has been used](force-holds-at-every-start.md). The image lacks it, so the start looks like the first.

**A fix** needs a word that names its outage, such as a code that the waiting coordinator prints. That changes the documented variable, and was not built.

**Test.** `TestAWordThatWasUsedDoesNotActOnAnEarlierImage` is marked.
