# A revoked key's state stayed the archive's best, and one key could displace all others

**Fixed.** WRONG, LOSS, SECURITY

**Found by** a reviewer of [an earlier fix](one-key-false-state.md).

**How it showed.** Where no two replicas save the same bytes, two states from one member made the archive delete every other. After `revoke`, they were still offered first, and exported with no warning.

**Cause.** Nothing recorded from whom the archive had a state.

**Fix.** The file's name has the key. The archive keeps the last state from another key than its newest is. Once a key is revoked, a state that rests on it alone counts as no copy,
is offered last, and is replaced at once by any other key's of that step or a later one. `export` asks the ledger who is revoked, passes such a state over, and fails if there is no other.
So it does with a word that a tie has taken back. At first it only warned, and knew of no revocation that a stopped archive had missed.
The state is not thrown away: the organiser also revokes those who have only gone for good, and `export --trust ID` then takes it.
Where nothing else leads to the present, a joiner is given it, as [any lone replica's](lone-replica-is-believed.md).

**Tests.** `TestWhatAnArchiveDoesWithOneKeysStates`, `TestARevokedKeysStateInTheArchiveIsTheLastResort`, `TestAnArchiveIsToldWhoseStatesAreOfARevokedKey`, `TestAnExportPassesOverAStateThatRestsOnARevokedKey`.

**Cost.** One more state of each stage in the archive; format. [A member that lies is still believed until it is revoked](lying-member-feeds-joiners.md).
