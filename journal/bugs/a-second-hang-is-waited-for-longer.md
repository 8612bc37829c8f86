# A trainer that has woken from a long hang makes a step wait ten deadlines

**Fixed.** MINOR

**Found by** the simulator's sweep: `hangs` 91001143. In 9410254011 too a second hang follows a first.

**How it shows.** One stage's trainers wake after 48 s, and a second later the other's hang. The step's microbatches go on for 39.65 s, with a deadline of 4 s. The judge allows 30 s.

**Cause.** A hung task that ends counts as a slow one. One peer's backlog then asks for 45 s, and the dealer grants [ten deadlines](../269-waits-repairs-and-moves.md#microbatches-that-stand-still) on one peer's word. That bound holds.

**Fix.** One task counts as at most ten times slower than the trainer has been so far. One that has really become slower shows it again with its next.

**Cost.** A slowdown of over tenfold takes a task or two longer to be believed in full.

**What failed.** Bounding only the moving average. A trainer that has sat out steps is timed afresh, and its hung task was that first timing.
A bound of ten whole microbatches for one pass still had `hangs --ahead` 7075 wait 24 s.

**Test.** `TestASecondHangHoldsAStepUpNoLongerThanTheFirst`.
