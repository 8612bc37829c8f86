# The benchmarks' script failed in a fresh clone

**Fixed.** A fault of a script, not of the product.

**Found by** the review of `394f3b0`.

`scripts/benchmarks/averaging` built its baseline from the tag `baseline`, which a clone does not have, so it stopped at `git archive`.
It now names the commit. There is no test, as the script runs for three hours; its `git archive` and its build of the baseline were run by hand in a clone without tags. It cost nothing.
