# A joiner on a trickle stays out, although the deadline that it was told is set

**Fixed.** STUCK

**Found by** the check of the promises, on real processes.

**How it showed.** There was no fault. Four members made a step in under 1 s. A joiner's downlink had 0.4 Mbit/s, so a result of 400 kB took 8 s, and the state of 300 kB 6 s.
It was told `--deadline 22s`. With that set, it was not in after 240 s, in every run, and was told nothing new.

**Cause.** The joiner turned to a newer state at almost each step, and each time asked every holder for four chunks, which came though it had given them up. That was more than its line carried.
Holders whose chunks waited in that queue seemed silent after 1.5 s, so others were asked for the same chunks, which made the queue longer still.

**Fix.** A downlink counts as clogged once it has carried nothing but unwanted chunks for 1.5 s: for two minutes, or until it proves fast. A holder is then asked for nothing while it owes chunks of a copy that was given up,
and then for one chunk, and for one more at a time with each that it gives. While any chunks arrive, a silent holder is passed over after 6 s.

**Tests.** `TestAJoinerOnATrickleGetsInHoweverManyHoldTheState`, `TestCopiesThatAreGivenUpDoNotClogATrickle`, `TestAHolderIsAskedAgainThoughWhatItOwedNeverCame`.
On real processes the joiner got in three times of three, after 28 to 116 s.

**Cost.** On a clogged line a copy takes two more round trips, and a dead holder can hold its chunks up for 6 s. A peer that sends unwanted chunks can bring that about. Other fetches are as they were.

**What failed.** A patience of 15 s alone: the joiner got in after 215 s, in one run. Counting the chunks that were given up, without the slow start: it got in once in three runs.
Fitting the requests to what had lately arrived: beside two dead holders, a copy from one at 600 ms took 77 times as long.
