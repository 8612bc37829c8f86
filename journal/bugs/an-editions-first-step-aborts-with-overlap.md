# With overlap, an edition's first step aborts

**Open.** MINOR

**How it shows.** After `publish` or `set --recipe-from`, a pipeline with overlap aborts one step, whose samples are skipped. No weights are lost.

**Cause.** A step that follows a commit is computed on the state of two steps before. A new trainer has loaded only the last.

**What a fix needs.** That step could be computed like one that follows an abort. Whoever repeats a run from its receipts would then need that rule too, which was not thought worth one step for each change.

**Test.** `TestWithOverlapAnEditionsFirstStepCommits` is expected to fail.
