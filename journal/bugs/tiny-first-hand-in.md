# A tiny first hand-in put its sound partner out for good

**Fixed.** WRONG

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**How it showed.** With norms of 1e-4 and 1 in a first step, the second was left out as absurd, and the first set the scale for all later steps.

**Cause.** Half of a stage against the other half went to the smaller, even with no history to bear that out.

**Fix.** Before a stage's first commit it takes a majority to call a hand-in absurd. If the halves differ so, the step aborts and says so.

**Test.** `TestATinyFirstHandInPutsNoPartnerOut`. Four cases of `TestAbsurd` now have a step before them.

**Cost.** Two trainers of which one is absurd from the start commit nothing until it is mended or a third joins. A tiny one that commits the first step alone still sets the scale.
