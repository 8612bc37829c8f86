# Sound leaders were deposed one after another while no peer could be heard

**Fixed.** PROMISE

**Found by** a check of the promises, on real processes.

**How it showed.** The leader changed in an open round while all peers were cut off. Each successor was replaced after 3 deadlines and 10 s, with an error that asked for a bug report.

**Cause.** An inherited round's clock stands still until a peer of the stage is heard, but the watch for a conductor that decides nothing counted that time.

**Fix.** The glance says that the stage is unheard, in a new field, and the watch leaves that time out. That costs nothing.

**Tests.** `TestAGlanceSaysThatAnInheritedRoundsClockStandsStillUntilAPeerIsHeard` and `TestNoConductorIsReplacedForARoundOfWhichItHearsNoPeer`.
