# Lightning trains the samples of a standing hand-in again

**Open.** WRONG

**Found by** a model that tried to break the fixes to the streams' places, on real processes.

**How it shows.** With local steps, a trainer was restarted while its hand-in stood. 6 to 9 of that step's 10 samples were trained twice. `transformers.Trainer` was not tried.

**Cause**, by reading. `on_train_batch_start` ignores what `Bookmark.advance` returns, and `Bookmark.__init__` pairs an old `steps` with a newer `handed_in`.

**Fix.** None was tried.

**Test.** None yet.
