# A restore gives an invite its uses back, and forgets bans for a while

**Open.** LEAK

**Found by** a reading of [the earlier fix](restore-forgets-bans.md) (K63).

**Cause.** Uses are counted in the ledger alone. Later bans return only with a peer that has kept them.

**In part fixed.** A certificate names its invite. A ledger that does not know a key counts that use again as soon as the key calls, and only once. One that the roster has forgotten for its age counts twice.
[Enrolments wait for the bans of the peers that are running](a-withdrawn-invite-outruns-its-ban.md).

**What is left** are the uses of keys that have yet to call, and the bans that only absent peers know.

| Way | Why not |
| --- | --- |
| Refuse every invite from before the restore | This alone would end it. But a ticket does not say when it was made, so it needs another ticket. |
| Withdraw those that the backup knows | It misses one that was first used later, as in the test, and voids the README's shared one. |
| Pass a spent invite round as a withdrawn one | It helps only once the last use is spent, and the whole list travels both ways, for each peer and minute. One trade of 640 took 5 kB and 0.5 ms, and of 10,000, 80 kB and 13 ms. For 10,000 personal invites that makes 213 Mbit/s and two cores. To send only the news needs another message. |

Only that trade was run.

**Tests.** `TestAKeyThatReturnsAfterARestoreSpendsItsInviteAgain` passes. `TestASpentInviteStaysSpentAfterARestore` is expected to fail.
