# An archive's invite cannot be withdrawn

**Open.** PROMISE

**How it showed.** `revoke ID --and-its-invite` of an archive failed, and advised the same for the next key. A new archive joined with that invite.

**Found by** a model testing `publish` and `volunteer` from outside.

**Cause.** All such invites have one ticket ID, and `Coordinator.Enrol` signs for it without asking the ledger.

**Fix.** Only the advice is corrected: the message and `revoke -h` say that the invite stays. Withdrawing needs an ID for each invite, and archives in the roster.

**Test.** `TestRevokingAnArchiveSaysThatItsInviteStays`. `TestAnArchivesInviteCanBeWithdrawn` is marked as expected to fail.
