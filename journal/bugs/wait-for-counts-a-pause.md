# A pause of the run counted toward the timeout of `wait_for`

**Fixed.** CRASH

**Found by** reading. A test then showed it.

**How it showed.** A trainer that waited for other peers in a paused run ended with `Timeout`, though the guide says that a pause does not count.

**Cause.** That wait read a clock, where all others count their own time.

**Fix.** It begins anew while the run is paused, and counts no time for which the process was stopped.

**Tests.** Python: `test_a_pause_does_not_count_toward_the_wait_for_other_peers`.

**Cost.** None.

**What failed.** Nothing.
