# One late voter aborted every step, however many newcomers were on time

**Fixed.** HANG

**Found by** a model that tried to break [the rule on voters](../312-half-of-the-voters.md), which had caused it.

**How it showed.** The first volunteer needed 5 s for a deadline of 3. Five newcomers handed in at once, and 16 of 16 steps aborted.

**Cause.** Only a commit gave a vote, and each late hand-in renewed the old one.

**Fix.** The members of an aborted step get a vote too. One quick key is still one among the old voters.

**Test.** `TestPunctualNewcomersOutweighLateVotersAfterOneAbortIfTheyAreAsMany`.

**Cost.** One step aborts first. A quick newcomer then equals a lone veteran. By reading, and untried: an early abort also gives votes to newcomers whose uploads would never have finished.
