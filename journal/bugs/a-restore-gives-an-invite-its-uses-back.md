# A restore gives an invite its uses back, and forgets bans for a while

**Fixed.** LEAK

**Found by** a reading of [the earlier fix](restore-forgets-bans.md) (K63).

**Cause.** Uses are counted in the ledger alone, and a ticket did not say when it was made.

**Fix.** Tickets are dated, and a restore ends the earlier ones that are for fewer than the default 50,000 uses. [620](../620-invites-that-last.md) has the other ways, and the limits.
With `--keep-invites`, a ledger that does not know a key counts its use again as soon as it calls.

**Bans** return with any peer that has heard of them, and [enrolments wait for those that run](a-withdrawn-invite-outruns-its-ban.md). If all that knew of one are away, nothing tells that history from one without the ban.

**Tests.** `TestASpentInviteStaysSpentAfterARestore`, `TestAKeyThatReturnsAfterARestoreSpendsItsInviteAgain`.
