# A spike that split the first step came back through the inner momentum

**Fixed.** WRONG

**Found by** the author of [that fix](local-steps-let-a-refused-spike-in.md), by reading. A test then showed it.

**How it showed.** One of two peers with local steps had a corrupt batch in step 1. Ten steps or more aborted while its momentum shrank. Then it counted, and a weight was 228 where all should be under 2.

**Cause.** The inner optimizer was renewed only if a receipt dropped its peer. A step that is split in halves drops nobody.

**Fix.** That abort renews it too. The wrapper knows it by its words, as a receipt has no code for it, and the test holds the two together.

**Test.** Python: `test_a_spike_that_splits_the_first_step_does_not_come_back_through_the_inner_momentum`.

**Cost.** The sound half starts anew too. That is only before the stage's first commit.
