# An absent machine held the protocol's level back, and `status` said nothing

**Fixed.**

**Found by** a model reading the code.

**How it showed.** With an archive away, the level did not rise, and no laggard was named. The organiser could then install the next release, which refuses to start.

**Cause.** `status` spoke only of machines that were connected.

**Fix.** It speaks until the level has risen, and says what that waits for.

**Test.** `TestStatusSaysThatTheLevelWaitsForAMachineThatIsAway`.

**Cost.** None.
