# A pause or restart of one honest member put a forged state on offer

**Fixed.** WRONG, SECURITY

**Found by** a tester of ties and states, on real processes. A developer found the other ways by running that trial again.

**How it showed.** Of three unlike machines, the two honest ones saved only every 16th step. One was paused for 10 s, and joiners and the export got the third's forgery of a step in between.

**Causes and fixes.**
- Only members that answered, and whose trainers had spoken, counted as able to save. Any of the last 32 steps now does, unless it is stuck, leaves, or has been silent for 30 s (`TestAPauseOfOtherMembersPutsNoUncheckableStateOnOffer`).
- A state that its only other saver contradicted was taken, as nobody could tell which of them lied. The fetcher now waits for a third member that saves, and takes a later state once that has gone past the step. Nobody is blamed
  (`TestAStateThatItsOnlyOtherSaverContradictsIsNotTakenWhileAThirdCanTell`, `TestAFetchedStateWhoseOtherSaversHaveGoneIsNotKeptWhileOthersCanSave`).
- An archive's comparison ended with its restart, or with the savers' seats. It now goes on (`TestAnArchiveThatIsRestartedGoesOnComparing`, `TestAnArchiveSettlesNoDisputeWhileAThirdIsAway`).
- `export` took a whole file that was still being compared. It now takes that only with `--trust` (`TestAStateThatIsStillBeingComparedIsNotExported`).

**Cost.** When members die, a survivor's newer states can be withheld for 30 s, and it then waits that long to leave. A member that contradicts a true state can have it fetched in vain.
After each start, the archive and up to three savers read a state of each stage once more. Protocol: `Probe.undecided`.

**What failed.** To count the silent for as long as they have their seats: the planner may keep those for good, and a run then ended without its last state in the archive (`archive` 7203395).
