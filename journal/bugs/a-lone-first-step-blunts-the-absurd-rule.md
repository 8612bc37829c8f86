# An absurd gradient counts for good if its sender began the run alone

**Open.** WRONG

**Found by** a model testing plain averages from outside.

**How it showed.** The first volunteer's gradients are 1e8 times too large, and it does step 1 alone. Four sound peers join, and 40 steps later it still counted.

**Cause.** The first commit sets the usual scale, which never fell.

**What is fixed.** If the first step with three members is among the run's first four, and its majority finds a founder absurd, that step sets the scale anew. The founder counts in it, and in no later one.
That ends the case above, on real processes too: `TestALoneFirstStepDoesNotMakeAnAbsurdNormUsual`.

**What stays.** The majority comes later. The same rule was tried for any step, on an honest founder that learns five classes alone, at nine settings with 100 draws each.
Four joiners with the same data found it absurd in none of the draws up to step 4, in up to 2 at steps 5 to 8, and in up to 22 at step 64. It had met a sample that was still unlearnt, and they had not.
Every such sample would have been left out from then on. The norms are the same in both cases, so the honest founder wins. To hold it against them over many steps needs a mark in the receipts that nobody has borne their scale out, which is a new stored field.

Begin a run with three volunteers, or give it an `init --max-norm`. In a training run `status` names such a founder.

**Test**, marked as expected to fail: `TestAFounderThatHasLongBeenAloneDoesNotMakeAnAbsurdNormUsual`.
