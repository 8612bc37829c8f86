# A late save passed for a lone member's second computation

**Fixed.** WRONG

**Found by** the simulator: `ties` 7004 with `--heavy --ahead --editions`, and 701000270 with `--ahead --editions`.

**How it showed.** A checkpoint was recorded as `single`, though both files were of one computation. One slip could so become a settled state.

**Causes.** No file said of which computation it was, and only a timer kept a save that had been put off from landing as the second.
And the way back from a replay, which loads the first computation's save, itself counted as a replay. A step that was applied after it passed for computed again.

**Fix.** The peer numbers a trainer's computations, and notes the number when a save begins. The API already has a trainer finish its saving before it loads, so its protocol is unchanged.
The same number keeps a wrong state's late save off the shelf, which replaces the timer and two other cases. Only a replay from a checkpoint is a second computation.

**Not built.** A number that the trainer returns. Released trainers would need this rule anyway.

**Tests.** `TestASaveThatWasPutOffIsNoSecondComputation`, `TestALateSaveOfTheFirstComputationDoesNotPassForTheSecond`, and the second seed.

**Cost.** None.
