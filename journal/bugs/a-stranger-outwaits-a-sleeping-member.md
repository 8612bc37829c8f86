# A stranger's forged state was loaded once a sleeping member had lost its seat

**Fixed.** WRONG, SECURITY

**Found by** the simulator's sweep: `lies` 1799218720729 `--target`.

**How it showed.** All members but one lose their disks, that one sleeps, and the archive's copy of the last step is damaged. After 30 s the newcomers load the forged state of a key that has never trained.

**Cause.** A stranger's state was the last resort of a stage that cannot go on, once its members had lost their seats. A member that sleeps looks like one whose disk was wiped.

**Fix.** Silence is not loss here either: a silent member is awaited until it is revoked, seat or no seat. That undoes a part of [an earlier fix](a-stranger-is-first-with-a-state.md).

**Tests.** `TestNoStrangersStateIsLoadedWhileAMemberOnlySleeps`, and `TestAStrangersStateIsTheLastResortOnlyOnceTheSilentMembersAreRevoked`.
The second replaces one that demanded the offer as soon as the member had no seat, which is this bug. It now forbids that, and demands the offer after a revocation.
Somebody who did not write it has checked that, and finds it as strict: the inputs and the seated case are the same, and it still demands both an offer and a refusal.
The offer that it no longer demands is the cost below.

**Cost.** A stage whose only state is an honest newcomer's waits for the organiser. `rollback` may offer to give that state up, and `status` says to revoke the missing members first.
