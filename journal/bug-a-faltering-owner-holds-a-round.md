# An owner that was neither heard nor silent held a round to its hard end

**Fixed.** PROMISE

**Found by** the check of the promises, on real processes.

**How it showed.** The main owner's uplink fell to 0.1 Mbit/s while it sent its results. With a deadline of 6 s, 6 of 16 rounds took over 8. Two aborted, one with its sound members dropped as too slow.

**Cause.** No download was held against an owner while it was unheard, or lacked parts by its last word, as it would soon be back or be found gone. This one did neither: a few bytes and old reports kept getting through.

**Fix.** That excuse ends once the owner has been quiet, on and off, for longer than a hiccup of 2 s explains. The members' word then decides.

**Tests.** `TestAnOwnerThatIsNeitherHeardNorSilentIsRelievedByTheDeadline` and `TestAHiccupCostsNoOwnerItsSlices`.

**Rerun.** Of 16 falls, on an overloaded machine, none aborted and none cost another peer its place. 14 took under 7.2 s, and [two](bug-repairs-run-past-the-deadline.md) 8.0 and 8.2.

**Cost.** An owner with two hiccups in a row, late in a round, may lose its slices.
