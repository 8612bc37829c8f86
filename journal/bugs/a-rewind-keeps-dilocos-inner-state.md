# With overlap, a rewind kept the spike in DiLoCo's inner optimizer

**Fixed.** WRONG

**Found by** a model that compared real trainers and peers with one PyTorch process.

**How it showed.** The next 20 steps moved a weight by 0.009, where one process moved it by 2.

**Cause.** The inner state was renewed only after a hand-in that had not counted.

**Fix.** A receipt that takes the run back is a doubt too.

**Test.** `test_a_rewind_renews_the_inner_optimizer_with_overlap`, in `test_odd_steps.py`.

**Cost.** None.
