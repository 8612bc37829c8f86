# One key's hand-in before any microbatch had the conductor replaced

**Fixed.** SECURITY

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** In a pipeline whose trainers had not begun the step, one key handed in. After twice the hard end the conductor counted as [one that decides nothing](a-hung-follower-stands-by.md), and lost its term.

**Cause.** Such a hand-in starts a round but not its clock, and the watch on the conductor timed it all the same.

**Fix.** A glance says whether the clock runs, and only such rounds are timed.

**Test.** `TestAHandInBeforeAnyMicrobatchEndsNoTerm`.

**Cost.** One field in a glance.
