# A wrong gradient on right weights counts

**Open.** WRONG

**Found by** a model whose volunteer, one of three, went wrong from step 20.

**It shows** in the final loss, which is 2.46 with no fault. Negated gradients give 2.80, and their peer is named but counts. Times -4 gives 9.85 before the run pauses.
In a pipeline, gradients that were bent or scaled counted for 178 steps, and nobody was named.

**Cause.** Each gradient is computed once. Sketches bear out the weights, and not what was computed on them.

**Not yet tried.** Where samples are dealt and the code is published, a second machine can repeat some of the work, and a third decide. [The limit](../562-what-no-guard-can-tell.md) holds only for members' own data.

Once the run has paused, [the harmed steps do not leave it](a-model-in-doubt-is-exported.md). What was exported between the fault and the pause stays published.

**Test.** `test_a_wrong_gradient_of_dealt_samples_stops_counting` is marked.
