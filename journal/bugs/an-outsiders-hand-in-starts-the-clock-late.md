# A round's clock started late if an outsider's hand-in began it

**Fixed.** PROMISE

**Found by** the simulator's sweep: `averaging` 31924.

**How it showed.** A member counted that had handed in 4.06 s after the first, with a deadline of 4.

**Cause.** A peer that is let in at a tick had its hand-in's age counted back from that tick, and not from its report.

**Fix.** It is counted from the report. That costs nothing.

**Test.** `TestTheClockOfARoundThatAnOutsiderStartsRunsFromItsHandIn`.
