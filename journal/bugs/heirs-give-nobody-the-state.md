# In a pause, newcomers that had the members' state could give it to nobody

**Fixed.** LOSS

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A run without an archive was paused, and its members were replaced one by one. Three newcomers had the state, but the next was told that nobody has it, and an archive that was started then took nothing.
Once those three had left too, the model was only in the leavers' folders.

**Cause.** The bytes of a key that has not trained are offered to nobody, as they may be forged. Nobody trains in a pause, and the conductor forgot that a member had given those very bytes.

**Fix.** It remembers up to four states of each stage that such a key has copied from a member or an archive, and they count as a member's. They are in the round record, and so outlast the leader. Revoking the giver ends that.

**Test.** `TestAMembersStateIsOfferedThoughOnlyItsHeirHasIt`.

**Cost.** One write to the ledger for each such state. Protocol: `Membership.heirlooms`. A backup does not have them, so after a restore a newcomer must hand in once, or the members be revoked.

**What failed.** [An heir that has recomputed the state](a-replaying-heir-gives-nobody-the-state.md), as a lone member's does, needed a fix of its own.
