# A loop that skips `step()` can stay on a false guess

**Open.** HANG

**Found by** the author of [a fix](scaler-never-leaves-a-false-guess.md).

**How it shows.** With overlap, that fix covers a scaler, but not a loop that skips the call itself.

**Test.** None.
