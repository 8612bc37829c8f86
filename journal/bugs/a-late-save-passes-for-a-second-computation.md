# A late save passes for a lone member's second computation

**Open.** WRONG

**Found by** the simulator: `ties` 7004 with `--heavy --ahead --editions`. It has not been shown on real processes.

**How it shows.** A checkpoint is recorded as `single`, though both files are of one computation. In that seed only the basis is shown to be wrong, but one slip could so become a settled state.

**Cause.** A save that may wait is not among `duty.savings`. At a halt the peer asks for the same state at once, and gets it. The first save begins 13 ms before the replay, and lands after the second computation's was asked for. No file says of which computation it is, and only a timer, `repeatsUntil`, keeps the two apart.

By reading, the PyTorch client is less exposed than the simulator's trainer: it makes one file for both requests, unless the first is already done.

**Not tried yet.** Number each request for a save, and have the trainer return the number with the file. That changes the trainers' protocol. To count the waiting save as under way would only lengthen the timer.

**Test.** `TestASaveThatWasPutOffIsNoSecondComputation` is marked.
