# An archive's invite cannot be withdrawn

**Fixed.** PROMISE

**How it showed.** `revoke ID --and-its-invite` of an archive failed, and advised the same for the next key. A new archive joined with that invite.

**Found by** a model testing `publish` and `volunteer` from outside.

**Cause.** `Coordinator.Enrol` signed for such an invite without asking the ledger.

**Fix.** That case is gone: an archive enrols as a volunteer does, so the roster and its certificate name its invite.

**Test.** `TestAnArchivesInviteCanBeWithdrawn`.

**Cost.** An archive's first start needs a ledger that takes writes.
