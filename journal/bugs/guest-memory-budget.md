# Each stage that a peer served got the whole budget for chunks

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

**How it showed.** A guest of seven stages held eight times its budget.

**Cause.** Each guest is a member of its own, with a store of its own. The 16 MB of early frames, and the quarter of `--disk-mb` for spilled chunks, were multiplied in the same way.

**Fix.** All of a peer's stores draw on one `partstore.Budget`, for memory and for disk. Early frames have one budget too, and the stage with the most gives way.

**Tests.** peer: `TestAllStagesShareTheMemoryForPartsAndForEarlyFrames`; partstore: `TestAClosedStoreGivesItsMemoryBack`.

**Cost.** A guest of many stages spills to disk sooner.

**Attacked** by somebody else: its proof was run again beside the other fixes, and passes.
