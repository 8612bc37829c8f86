# A last save that failed was never repeated

**Fixed.** MINOR

**Found by** a tester of the clients, on real processes.

**How it showed.** A peer was paused for 70 s after the last step, while its script evaluated. The trainer exited with 0, and the export stayed a step behind until another trainer came.

**Cause.** A failed save was left to the next one, and after the last step there is none.

**Fix.** A save is offered again to a peer that is silent or gone, until an update, another save or the program's end comes.

**Tests.** Python: `test_the_last_state_is_offered_again_to_a_peer_that_was_silent`.

**Cost.** A state's memory is held for that long.

**What failed.** Nothing.
