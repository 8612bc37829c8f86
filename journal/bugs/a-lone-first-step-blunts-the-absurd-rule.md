# An absurd gradient that makes step 1 alone counts for good

**Open.** WRONG

**Found by** a model testing plain averages from outside.

**How it shows.** The first volunteer's gradients are 1e8 times too large, and it does step 1 alone. Four sound peers join, and 40 steps later it still counts.

**Cause.** The first commit sets the usual scale, which never falls.

**Left to try.** Nothing has been tried. The scale could be kept only from steps with several members. It must not simply fall, as honest data that is still unlearnt keeps its first size while the others' shrinks.

**Test**, marked as expected to fail: `TestALoneFirstStepDoesNotMakeAnAbsurdNormUsual`.
