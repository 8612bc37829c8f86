# With overlap and a hook, a saved state could have the guess in it

**Fixed.** WRONG

**Found by** [the differential test](../375-a-differential-test.md), with the seed 462936603.

**How it showed.** A restarted trainer loaded its own save, and then had weights that were 6.8e-4 from one process's. Its gradient counted alone in the next step, and the one after aborted as a tie.

**Cause.** A guess with hooks steps the real optimizer, and undoes that. A save reads the optimizer's tensors on another thread, and checks them only at its end, when they were right again.

**Fix.** The save's lock is the part's, and such a guess holds it.

**What lost.** To check the bytes that are sent would refuse the save, and could do so in every step.

**Test.** `test_a_save_has_nothing_of_a_guess_that_is_made_and_undone_meanwhile`.

**Cost.** Such a guess may wait for one piece of a save, or for its last check.
