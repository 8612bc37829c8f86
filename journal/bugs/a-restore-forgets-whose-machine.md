# After a restore, a person's later machines were nobody's

**Fixed.** PROMISE

**Found by** a model testing fixes from outside.

**How it showed.** `peers` showed no person for two machines that had enrolled after the backup.

**Cause.** A certificate has only the ID of its person's name.

**Fix.** A peer gives the name in its invite, and a coordinator takes it if it has that ID.

**Test.** `TestAKeyThatReturnsAfterARestoreSpendsItsInviteAgain`.

**Cost.** One header. The machine must return with an invite of that person's.
