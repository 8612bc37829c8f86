# An archive that is killed while it compares its first state sets the last copy aside

**Fixed.** STUCK

**Found by** a tester of [the fix that caused it](a-paused-archive-keeps-an-unchecked-state.md), on real processes.

**How it shows.** An archive is killed between the arrival of its first state of a stage and the end of that state's probe. All the stage's volunteers are lost before it is back.
It moves the file to `set-aside`, and trainers are told that nobody has a state. Nothing had been confirmed, and the file is not deleted. With an earlier state in the archive, the run goes on.

**Cause.** At a start, one key's state that was never sealed is set aside, whether or not there is another.

**The way round.** If the volunteers are gone for good, stop the archive, cut the file to the number of bytes in its name, move it to `checkpoints`, and start the archive. The model then rests on one key's word.

**Tests.** `TestAnArchiveThatIsKilledBeforeItHasComparedTheLastCopyGivesItToANewcomer` is expected to fail.

**What failed.** The file was kept in reserve, and counted once nobody had offered another state for 20 s (6de51ca5). That cured this, and was undone: the tester of that fix had a liar give the state
and the honest savers stay away for longer. The forgery was exported, newcomers trained on from it, and the savers were made to load it when they came back, in 2 of 2 runs and in none without the fix.
The fix that caused this bug is kept, as without it one fault and a liar gave a forgery.

## The fix

[Checkpoints that the ledger names](../130-checkpoints-that-the-ledger-names.md) have replaced all of the above. The ledger says whether a file is the stage's, so an archive has nothing to compare first.

**Tests**, in place of those above: `TestAnArchiveThatIsKilledBeforeItHasSealedTheLastCopyGivesItToANewcomer`.
