# `recover` undid the organiser's changes

**Found by** a model testing `recover` from outside.

**It showed** as a `set --production` that succeeded after `restore --recover`, and was gone after `recover`.

**Cause.** Changes were taken ten seconds into any roll call, and the witnesses' controls then replaced them.

**Fix.** A ledger in doubt refuses them, and says why.

**Test.** `TestARestoredLedgerOnlyListensUntilItIsRecovered`.

**Cost.** After a reboot, a run whose witnesses are away takes no command but `revoke` until they are back, or the organiser gives her word.
