# An export's running statistics were one machine's

**Fixed.** WRONG

**Found by** a model reading [the project's records](export-has-untrained-statistics.md) (K41).

**How it showed.** Two machines had running means of 2 and 4, and the export had one of those.

**Cause.** The members' statistics already travel with the gradient, but only idle peers and the archive saved their mean.

**Fix.** Every trainer saves it, unless it was alone in its last step. A model keeps its own.

**What failed.** At first variances travelled as logarithms. A model testing the fix gave one member a constant channel, which dragged that mean towards 0: the export's accuracy was 0.79, against 0.98 and 0.85 for the members' own. They now travel as ratios.

**Tests.** `test_an_export_has_the_statistics_of_all_machines`, `test_running_statistics_are_exported_and_are_no_divergence`.

**Cost.** The mean has the coding's noise. With two members on like data at 4.4 bits, the variances were 1.3% from the true mean, where one machine's own were 3.9%. At 2.3 bits they were 6%, and so worse than those.
Any member can now mislead an export's statistics, as before only in the archive.
The mean moves by at most four deviations in a step. A trainer that is further from it, as in a run's first steps, saves its own.
