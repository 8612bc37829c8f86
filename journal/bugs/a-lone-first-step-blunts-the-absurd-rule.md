# An absurd gradient counts for good if its sender began the run alone

**Fixed.** WRONG

**Found by** a model testing plain averages from outside.

**How it showed.** The first volunteer's gradients are 1e8 times too large, and it does step 1 alone. Four sound peers join, and 40 steps later it still counted.

**Cause.** The first commit sets the usual scale, which never fell.

**Fix.** [Until three members have borne a scale out, a majority may set it anew](../561-a-scale-is-borne-out.md). The founder counts in that step, and in no later one.

**Tests.** `TestAFounderThatHasLongBeenAloneDoesNotMakeAnAbsurdNormUsual` and `TestAScaleIsSetAnewOnlyUntilThreeHaveBorneItOut`.
