# An owner that was neither heard nor silent held a round to its hard end

**Fixed.** PROMISE

**Found by** the check of the promises, on real processes.

**How it showed.** The main owner's uplink fell to 0.1 Mbit/s while it sent its results. With a deadline of 6 s, 6 of 16 rounds took over 8. Two aborted, one with its sound members dropped as too slow.

**Cause.** No download was held against an owner while it was unheard, or lacked parts by its last word, as it would soon be back or be found gone. This one did neither: a few bytes and old reports kept getting through.

**Fix.** That excuse ends once the owner has been quiet, on and off, for longer than a hiccup of 2 s explains. The members' word then decides. Once relieved, it gets no time past the deadline to send what it had owned.

**Tests.** `TestAnOwnerThatIsNeitherHeardNorSilentIsRelievedByTheDeadline`, `TestAFalteringOwnerGetsNoTimeToSendWhatItHadOwned` and `TestAHiccupCostsNoOwnerItsSlices`.

**Rerun.** All 16 falls took at most 7.2 s, and none cost another peer its place. With an owner that is stopped for 2.3 s again and again, 11 rounds took at most 7.6 s, where they had taken up to 12.2.

**What failed.** While it was still given that time, 2 of the falls and 5 of those rounds took 8.0 to 8.7 s.

**Cost.** An owner with two hiccups in a row, late in a round, may lose its slices, and then that round.
