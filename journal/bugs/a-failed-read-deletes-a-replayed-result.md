# A failed read deleted the last copies of a result, and two sound joiners then loaded a wrong state

**Fixed.** LOSS, WRONG

**Found by** the simulator's sweep: `disks` 8130003781.

**How it showed.** A lone replica had a mishap, and later lost its disk. Two joiners recomputed the true state from the archive's results, and tied with its word. While they began anew, their reads failed for a few seconds.
Each deleted the result of step 1, whose third copy had rotted in the archive. So both loaded the wrong state, and the stage went on from it.

**Cause.** [A failed read is not damage](read-error-deletes-states.md), but that held only for a peer's own results and states. A result that it had fetched for a replay was never read again, and was removed as half fetched.

**Fix.** Such a result is kept and read again like the others. Until then the peer does not tell the conductor that it lacks it, and it waits for its own disk as for a silent holder before it loads one replica's word.

**Test.** `TestAFailedReadCostsAReplayNoResultAndMakesItCopyNoWord`. It fails without any one of the three parts. The seed now ends on the true weights.

**Cost.** Where the result is really damaged and nobody else has it, a joiner waits [17 s](a-pause-makes-a-returner-copy.md) before it loads the copy. A disk that fails for longer than that still makes it load one.
