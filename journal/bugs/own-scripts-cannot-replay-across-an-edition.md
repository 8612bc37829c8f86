# Nobody can replay the steps of an earlier edition that had no published code

**Open.** MINOR

**How it shows.** A trainer says that it "cannot replay the steps of edition 0". Beside a lone member, a joiner waits until one of that member's checkpoints is settled, which takes about 100 steps.
If a rollback ends amid such steps and their checkpoint is lost, the stage waits until the organiser rewinds to one that somebody has.

**Cause.** Only an edition's own script may apply its results, and a peer can start only published code. A checkpoint that rests on one machine is loaded by no other.

**What a fix needs.** The old settings are in the ledger, but a schedule's function and hooks are not. Publish the code from the first step on, or run the script in the archive, whose checkpoints anybody may load.

**Test.** `TestAVolunteersOwnScriptJoinsBeforeTheChangesCheckpointIsSettled` is expected to fail.
