# One key that never trained replaced the archive's model

**Fixed.** LOSS, WRONG, SECURITY

**Found by** the review of `394f3b0`.

**How it showed.** It reported a made-up state for each step, without a hello, and the archive took it and pruned the true ones. Listed three times, it misled joiners.

**Fix.** A key counts once, only after its hello, and votes only in a stage in which it has had a seat. Bytes that two keys saved rank above a member's, and those above
anybody's; a fetched copy is no second key. The archive takes nothing from a key that has not trained while a member has the state, replaces one key's bytes by two keys',
and keeps the last state that two keys held. `export` notes a state that rests on one key's word.

**Tests.** `TestTheStatesOfAKeyThatHasNotIntroducedItselfAreOfferedToNobody`, `TestAKeyIsCountedOnceHoweverOftenItListsAState`, `TestAKeyWithoutASeatInTheStageHasNoVote`, `TestWhatOneKeyCanGiveTheArchive`, `TestWhatAnArchiveKeeps`.

**Cost.** Up to two more states of each stage in the archive. [The threat model](../../docs/threat-model.md) says what one member can still do.

**Attacked** by somebody else: a key's claims [deleted others' states](one-keys-claim-deletes-states.md), [a restart made a copy a second key](restart-makes-a-copy-a-witness.md), and [a revoked key's state stayed](revoked-keys-state-stays.md).
