# A peer in another stage deleted steps that were given up

**Fixed.** LOSS

**Found by** a model testing the core from outside.

**How it showed.** A stage's only volunteer returned after a rollback, and was put in the other stage. It deleted the only states of the steps that were given up.

**Cause.** Advice had only the rollbacks of the peer's own stage.

**Fix.** It has those of all stages, and such files are set aside.

**Test.** `TestStatesThatAnotherStageHasGivenUpAreSetAside`.

**Cost.** A few bytes in each order for each rollback.
