# A slow joiner never got in if the state was smaller than a result

**Fixed.** HANG

**Found by** a tester of the averaging, on real processes.

**How it showed.** With 16-bit weights and an optimizer without moments, a joiner on a slow link missed one deadline. No step waited for it again, even with the deadline that it had been told.
It began a new state at almost every step, and finished none.

**Cause.** Only a peer that lacked more than one result's bytes [earned another chance](slow-joiner-is-out-after-one-miss.md).

**Fix.** So does one that needs a state, of whatever size.

**Test.** `TestAJoinerThatLacksOnlyASmallStateIsExpectedAgain`.

**Cost.** As for other slow joiners: a step waits for it now and then, ever more seldom.
