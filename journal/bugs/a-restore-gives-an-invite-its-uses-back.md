# A restore gives an invite its uses back, and forgets bans for a while

**Open.** LEAK

**Found by** a reading of [the earlier fix](restore-forgets-bans.md) (K63).

**Cause.** Uses are counted in the ledger alone. Later bans return only with a peer that has kept them.

**In part fixed.** A certificate names its invite. A ledger that does not know a key counts that use again as soon as the key calls, and only once. One that the roster has forgotten for its age counts twice.

**No fix is possible** before it calls. The backup is then just what it would be had nobody used the invite, and in that run the invite must work.

**Tests.** `TestAKeyThatReturnsAfterARestoreSpendsItsInviteAgain` passes. `TestASpentInviteStaysSpentAfterARestore` is expected to fail.
