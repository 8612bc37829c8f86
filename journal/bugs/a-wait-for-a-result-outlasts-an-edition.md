# A trainer that waited for a step's result slept through a new edition

**Fixed.** HANG

**Found by** the simulator, on [the peer's real core](../520-one-core-for-the-peer.md): `training --editions` 76000137, and 16 of 60 retakes.

**How it showed.** A stage's only trainer had its input refused, skipped the step, and asked for its `result`. An edition then began with that step. The run stood still for good.

**Cause.** The new plan opens the step anew, for a trainer of the new edition. Calls that compute were ended, so that their trainers would catch up and give way. A call for a result was not, and waited for a step that needed its own trainer's successor.

**Fix.** A `result` is `stale` too while its step is not this trainer's, if it comes with a state, or after a refused input, as the PyTorch client's does. Any other may be an onlooker's, and waits as before.

**Test.** `TestAWaitForAStepsResultEndsWhenAnEditionComes`.

**Cost.** None.
