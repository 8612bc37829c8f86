# A restore gives an invite its uses back, and forgets bans for a while

**Open.** LEAK

**Found by** a reading of [the earlier fix](restore-forgets-bans.md) (K63).

**Cause.** Uses are counted in the ledger alone. Later bans return only with a peer that has kept them.

**No fix was built.** Certificates now name their invite's serial, so a restored ledger could count a use for each unknown key that calls. That would close the gap as the keys return.
Before any returns, nothing that is left knows of them.

**Test.** `TestASpentInviteStaysSpentAfterARestore`, marked as expected to fail.
