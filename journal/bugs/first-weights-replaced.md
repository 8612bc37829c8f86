# A late fetch deleted the only copy of the first weights

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

**How it showed.** `lab sim --story beginning --seed 48370050`: a fetch of first weights that had given way ended late, and its file replaced the fixed ones.

**Cause.** A snapshot replaced any other of its position, though at step 0 they may be different weights.

**Fix.** A snapshot of step 0 is replaced only by its own bytes, or once the ledger has fixed others. So the order in which a restart finds two no longer matters
either. A fetch of weights that have given way is dropped.

**Test.** `TestALateFetchDoesNotReplaceTheFirstWeights`.

**Cost.** A peer may keep a second state of step 0 for a few steps.

**Attacked** by somebody else: the fix was read for kills, full disks and older folders, and its first proof passes.
