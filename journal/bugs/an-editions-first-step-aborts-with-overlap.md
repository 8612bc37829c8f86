# With overlap, an edition's first step aborts

**Fixed.** MINOR

**How it shows.** After `publish` or `set --recipe-from`, a pipeline with overlap aborts one step, whose samples are skipped. No weights are lost.

**Cause.** A step that follows a commit is computed on the state of two steps before. A new trainer has loaded only the last.

**Fix.** That step is computed on the last state, like one that follows an abort.

**Tests.** `TestWithOverlapAnEditionsFirstStepCommits`, and `test_a_pipeline_with_overlap_changes_its_recipe_and_its_microbatches`, which compares the model with one process's.

**Cost.** Whoever repeats a run from its receipts needs that rule too.
