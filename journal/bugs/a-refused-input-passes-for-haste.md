# A refused input passed for haste, and a woken peer for a missing voter

**Fixed.** MINOR

**Found by** the simulator, in `haste` 640000043 and `idling` 77015.

**Causes.** An input with a NaN counted as a weight of 0 that had begun an aborted round, so its honest key was held. And a resting peer that was woken too late to be let in counted as a voter, though the receipt did not name it.

**Fix.** A refused input is suspect only in a step that nobody has begun. A peer has resigned for as long as it is out for resting.

**Tests.** `TestAKeyWhoseInputWasRefusedIsNotTakenForHasty`, `TestAPeerThatIsWokenTooLateForAStepIsNoMissingVoter`.
