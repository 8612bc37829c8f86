# A state that only peers who have not lately trained have can be held back

**Fixed.** HANG

**Found by** testers of the fixes for [heirs that copy](heirs-give-nobody-the-state.md) and [heirs that recompute](a-replaying-heir-gives-nobody-the-state.md), on real processes, and by their author.

**How it shows.** A stage's members have gone, and no archive has its state. A peer that answers has that state, but hands nothing in, as in a pause. It is not passed on if

- that peer has followed for over 32 steps without counting, or 96 beside a lone member, and so has deleted the way by which it came; or
- the organiser has revoked the member that gave it the state, but not all the others.

And a late archive gets the way of an heir that has recomputed, but exports that step only once a second newcomer has saved it.
So it is in `disks` 8160013764 `--target`: a stage's only member loses its disk, one heir recomputes its state as the run ends, and the archive has those true bytes only in `unvouched/`.

No file is lost, and all this ends once that peer has counted in a step, or all the last members are revoked. `status` now says so where a newcomer is offered nothing (`TestTheOrganiserIsShownThatAnHeirsStateIsHeldBack`).

**Cause.** Anybody can make the right sketch. So the bytes of a key that is not known to have trained are given to nobody while a member may only be asleep.

**Why it stays.** In the first case the heir looks just like a forger, and in the second the giver may have been revoked for lying. To offer those bytes would trade a wait for wrong weights.
The heir could copy a leaver's last state beside its waiting trainer. That was not built: it does nothing if the leaver is killed or revoked, and would keep every leaver of a paused stage for a whole download.

**What was mended.** A new leader knew only the keepers of a stage whose last step had aborted. So it also held back the state of a member that was no keeper, and [one that the stage had rolled back to](a-rollback-goes-to-a-state-that-nobody-is-given.md).
The receipt of an abort now names up to 128 who have trained that state (`TestAMemberThatWasNoKeeperCanPassItsStateOnAfterAbortsAndATakeover`, `TestTheStateThatAStageRollsBackToIsOfferedByTheNextLeaderToo`).

**Tests**, marked as expected to fail. `TestAnHeirThatHasFollowedForLongCanPassItsStateOn`, `TestAnHeirsStateIsOfferedThoughItsGiverWasRevokedForLeaving`,
`TestALateArchiveIsOfferedTheStateThatAnHeirHasRecomputed`, `TestTheArchiveVouchesForTheLastStateThatOneHeirHasRecomputed`.

**Cost.** Protocol: `ArchiveGlance.held_back`, for `status`, and `Receipt.trained_before`, up to 1 kB in an abort. A leader without it holds back as before.

## The fix

[Checkpoints that the ledger names](../130-checkpoints-that-the-ledger-names.md) have replaced all of the above. Anybody may serve a named file, and any two keys that replay can make the next checkpoint.

**Tests**, in place of those above: `TestTheLastStepIsExportedThoughTheNewcomersThatReplayItSaveOtherBytes`, `TestJoinersAreToldOfThoseWhoHaveFetchedMore`.
