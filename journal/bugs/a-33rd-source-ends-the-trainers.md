# A data-parallel mixture's 33rd source ended every trainer

**Fixed.** CRASH

**Found** by a model running the ready trainer as an organiser would.

**It showed** in mid-run, when that source was first drawn. `check` also counted a growing run's steps at their full size, and so gave 2.00 epochs for one.

**Cause.** The ledger dealt 32 datasets, and the settings took any number.

**Fix.** It deals 256, and settings with over 128 are refused at once. `check` sums the steps' own sizes.

**Test.** `test_a_data_parallel_mixture_may_have_more_than_32_sources` and `test_check_counts_a_growing_runs_epochs`.

**Cost.** With 256 datasets, each deal writes some 20 KB.
