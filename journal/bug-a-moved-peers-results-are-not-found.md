# A rollback gave up steps whose results a peer of another stage had

**Open.** LOSS

**Found by** the simulator's sweep: `ring` 8155004296.

**How it shows.** With no archive, a stage's only member lost its disk after step 3. A joiner had replayed all three results and synced them, but had saved no state. It restarted, and was moved to the other stage.
The stage stalled, the organiser gave the word, and the pipeline went back to step 0, though the first weights and those results led to step 3.

**Cause.** A result is asked only of its step's members, its stage's seats and the archives. After a restart a peer has no receipts by which to tell a result's stage, so it lists all as those of the stage that it is in.

**What failed.** Nothing has been tried yet. By the code, a peer would have to list its results by digest while a stage stalls, and the conductor to match those with receipts and name that peer to the seekers. That changes the protocol.

**Test.** `TestARollbackGivesUpNoStepThatAMovedPeerHasReplayed` is expected to fail.
