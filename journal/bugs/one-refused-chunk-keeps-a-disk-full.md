# One refused chunk has a disk pass for full long afterwards

**Fixed.** PROMISE

**Found by** the simulator, in `states --target` 610001565.

**How it showed.** A checkpoint was written with one copy, though a second disk had had room for over 11 s. A peer that passes for full is no custodian.

**Cause.** A refusal stayed with its file until another chunk arrived, and each look at the fetch took it for a new one. If no holder answered, that never ended.

**Fix.** The shelf notes each refusal once, at its next tick.

**Test.** `TestADiskThatHasRoomAgainIsNotFullThoughTheRefusedChunkNeverComesAgain`, and that seed.

**Cost.** None.
