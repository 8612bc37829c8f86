# After a rewind, a replica loads its own wrong save in place of the checkpoint

**Fixed.** WRONG

**Found by** the simulator, in `states` 590000095.

**How it showed.** A replica's save of step 6 had an error that no sketch shows. Two others made that step's checkpoint, and the run was rewound to it. The replica had both files, loaded its own, and handed in on it.

**Cause.** Ways were chosen by their price alone, and a save costs nothing.

**Fix.** At a step that a stage has gone back to, a volunteer takes a save with other bytes only while the checkpoint's fetch is stuck.
After a plain restart it still resumes from its own save, which is the state that it had.

**Test.** `TestARollbackLeadsToTheCheckpointAndNotToAnotherSaveOfItsStep`, and that seed.

**Cost.** A replica that rounds differently downloads that checkpoint.
