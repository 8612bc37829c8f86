# The schedule published a model that a restore had lost

**Fixed.** WRONG

**Found by** a model testing the operator's tools from outside.

**How it showed.** The run was restored to step 16, and a pending publication sent step 48.

**Cause.** Only the next export noticed a restore.

**Fix.** Each entry keeps its stages' histories, which are traced in the ledger before a publication. See [the rule](../306-the-model-that-was-asked-for.md).

**Tests.** `TestNothingIsPublishedThatTheRunHasLeftWhileTheArchiveWasOff`.

**Cost.** `exports.json` has a new field. Entries of an older release are judged by their step alone.
