# A checkpoint from an epoch's end reshuffles a stream that saves torch's generator

**Open.** WRONG

**Found by** a model killing Lightning scripts, on real processes, while it tried [the fix for checkpoints within an epoch](a-streams-state-saves-the-models-generator.md). It is older than that fix.

**How it shows.** A stream's `state_dict` holds torch's global generator, and Lightning saves at an epoch's end, as it does by default. After a kill in the next epoch, one sample is trained twice and another never, in three runs of three.

**Cause.** Not traced. Probably `load_state_dict` overwrites the new epoch's random numbers.

**Tried.** Nothing yet. **Test.** None yet.
