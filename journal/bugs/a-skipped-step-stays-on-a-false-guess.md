# A loop that skips `step()` can stay on a false guess

**Fixed.** HANG

**Found by** the author of [a fix](scaler-never-leaves-a-false-guess.md).

**How it shows.** With overlap, that fix covers a scaler, but not a loop that skips the call itself.

**Cause.** Only a call of `step` ended a guess.

**Fix.** Once a hand-in is refused or its step aborts, the thread that waited for it puts the run's weights back. What is computed meanwhile was dropped anyway. A count of `zero_grad` calls would have missed a loop that only says `continue`.

**Test.** `test_a_loop_that_skips_overflows_gets_away_from_a_false_guess`.

**Cost.** An evaluation outside `run_weights()` may see the weights change. Such a loop still stays on weights that overflow by a gradient that has counted, or by `DiLoCo`'s local steps, as it would in one process.
