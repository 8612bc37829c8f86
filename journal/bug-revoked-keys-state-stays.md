# A revoked key's state stayed the archive's best, and one key could displace all others

**Fixed.** WRONG, LOSS, SECURITY

**How it showed.** Where no two replicas save the same bytes, two states from one member made the archive delete every other. After `revoke`, they were still offered first, and exported with no warning.

**Cause.** Nothing recorded from whom the archive had a state.

**Fix.** The file's name has the key. The archive keeps the last state from another key than its newest is. Once a key is revoked, a state that rests on it alone counts as no copy,
is offered last, and is replaced at once by any other key's of that step or a later one. `export` warns of it, and says how to export the one before.
It is not thrown away: the organiser also revokes those who have only gone for good, and it may be all that there is.

**Tests.** `TestWhatAnArchiveDoesWithOneKeysStates`, `TestARevokedKeysStateInTheArchiveIsTheLastResort`, `TestAnArchiveIsToldWhoseStatesAreOfARevokedKey`.

**Cost.** One more state of each stage in the archive; format. [A member that lies is still believed until it is revoked](bug-lying-member-feeds-joiners.md).
