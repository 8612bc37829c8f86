# A checkpoint from an epoch's end reshuffles a stream that saves torch's generator

**Fixed.** WRONG

**Found by** a model killing Lightning scripts, on real processes, while it tried [the fix for checkpoints within an epoch](a-streams-state-saves-the-models-generator.md). It is older than that fix.

**How it shows.** A stream's `state_dict` holds torch's global generator, and Lightning saves at an epoch's end, as it does by default. After a kill in the next epoch, one sample is trained twice and another never, in three runs of three.

**Cause.** The restored state put back the generator from before the next epoch's hooks, which had drawn from it.

**Fix.** [No loader's state is loaded](../570-a-stream-resumes-provably.md), and the skipped batches are checked.

**Test.** `test_also_if_it_was_saved_at_an_epochs_end`.
