# An export's running statistics were one machine's

**Fixed.** WRONG

**Found by** a model reading [the project's records](export-has-untrained-statistics.md) (K41).

**How it showed.** Two machines had running means of 2 and 4, and the export had one of those.

**Cause.** The members' statistics already travel with the gradient, but only idle peers and the archive saved their mean.

**Fix.** Every trainer saves it, unless it was alone in its last step. A model keeps its own. Variances have a geometric mean, as they travel as logarithms.

**Tests.** `test_an_export_has_the_statistics_of_all_machines`, `test_running_statistics_are_exported_and_are_no_divergence`.

**Cost.** The mean has the coding's noise. With two members on like data at 2.4 bits, the variances were 4.8% from the true mean, where one machine's own were 3.8%.
Any member can now mislead an export's statistics, as before only in the archive.
The mean moves by at most four deviations in a step. Until it is that near, as in a run's first steps, a trainer saves its own.
