# A test counted conductors by the log

**Fixed.** FLAKY

**Found by** a run of the suite: `TestACoordinatorThatHasRunOnCallsTheRollWithTwoThatHaveRebooted` waited in vain for as many lines `stopped conducting` as `conducting`.

**Cause.** A takeover that fails logs the first without the second.

**What failed.** To wait for at least as many. One failed takeover then hides a conductor that still runs, and may rightly seat the test's peer.

**Fix.** The test asks the third coordinator whether it leads. The peer still starts at once, and not after `calling the roll`: an early caller is the case that must get no seat.
