# With overlap, a frozen trainer can stall a repair

**Open.** HANG

**Found by** the suite on `d443ff11`, in one of two runs.

**It shows** in a trial of four peers and two stages, with short vectors, overlap and no archive. A trainer of stage 0 froze at its contribution, yielded cells of steps 5 and 6, and was fenced in step 5.
Stage 0 then stood at "repairing 100%", and stage 1 at "committing 100%". Nothing committed or aborted for 120 s. No result was wrong.

**Cause.** Not traced.

**Test.** `test_a_residual_has_only_what_receipts_count_through_repairs` meets it now and then. No test forces it yet.
