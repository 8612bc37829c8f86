# A restarted archive set the last copy of a model aside

**Fixed.** STUCK

**Found by** a tester of the last fixes, on real processes. It came with [the fix for a paused archive](bug-a-paused-archive-keeps-an-unchecked-state.md).

**How it showed.** A late archive was killed between the arrival of its first state and that state's probe, and all the stage's volunteers were lost before it was back.
It moved the file to `set-aside`, and nothing took it back. `status` and the newcomers then said that nobody had a state.

**Cause.** It assumed that somebody could give it another.

**Fix.** The file stays where it is, unsealed, so that nothing counts on it. It is set aside once the archive has a state of that step or a later one.
If the archive has no other way to that step, and the conductor has offered it no later state for 20 s, which is as long as a probe waits, it seals the file, counts on it, and goes on comparing it. Time in which it hears no conductor does not count.

**Tests.** `TestAnArchiveThatIsKilledBeforeItHasComparedTheLastCopyGivesItToANewcomer`, `TestAStateInReserveCountsOnlyOnceNobodyHasOfferedAnotherForLong`.

**Cost.** For those 20 s, `status` and newcomers still say that nobody has a state. The file then rests on one key's word, as `export` notes.
The wait begins only once some volunteer is connected, since a conductor that hears from none goes on offering the lost ones' states. So start a newcomer before you export.
If all savers were only away for that long, and have let that step go, [it stays unchecked](bug-an-absent-archive-keeps-a-state-unchecked.md).

**What failed.** A wait of 30 s kept the newcomers of that test out for more than the 35 s that it allows. To count on the file at once is the older bug, which exported a forgery.
