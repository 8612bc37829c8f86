# Steps from before a force by 0.3.0 did not come back

**Partly fixed.** LOSS

**Found** by a model testing `recover` from outside, after [entry 1000](../1000-a-ledger-in-doubt-only-listens.md) had suspected it.

**It showed** if 0.3.0 was forced and upgraded, and the disk was lost before another step. `recover` succeeded at step 16 of 21, without a word, though every witness was there.

**Cause.** A pardon of 0.3.0 noted no steps. So an earlier step stood only if a checkpoint named it, or a later one followed from it.

**Fix.** The first upgraded leader notes each stage's last step from before that pardon, and raises the stamp. That step's epoch then stands up to it, and earlier epochs follow by their hashes. If nobody gives it back, `recover` says so. It costs one write, and a local read at each term.

**What stays.** If the disk is lost before a witness has copied the note, nothing tells the steps that were kept from those that were given up. `recover` then stops, and names the last of them. A later backup brings them back, and `--force` gives them up.

**Tests.** `TestStepsBeforeAnEarlierReleasesForceComeBack`, `TestStepsThatAnEarlierReleasesForceMayHaveKeptAreNotLeftOutUnsaid`. `TestStepsBeforeAnEarlierReleasesForceComeBackWithoutAnUpgradedTerm` is marked.
