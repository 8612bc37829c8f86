# Nobody can replay the steps of an earlier edition that had no published code

**Open.** MINOR

**How it shows.** A trainer says that it "cannot replay the steps of edition 0". Beside a lone member, a joiner waits until one of that member's checkpoints is settled, which takes about 100 steps.
If a rollback ends amid such steps and their checkpoint is lost, the stage waits until the organiser rewinds to one that somebody has.

**Cause.** Only an edition's own script may apply its results, and a peer can start only published code. A checkpoint that rests on one machine is loaded by no other.

**Fixed in part.** Now [an edition begins at its halt](../360-an-edition-begins-at-its-halt.md), on a settled checkpoint, which any joiner loads. `test_a_script_joins_a_lone_member_just_after_a_change` shows it.

**Left.** A lone member that cannot replay has computed its checkpoint only once. That is never settled, or one slip would become the run's state. Joiners then wait until the archive's script has made one.

**Test.** `TestAVolunteersOwnScriptJoinsBeforeTheChangesCheckpointIsSettled` is expected to fail.
