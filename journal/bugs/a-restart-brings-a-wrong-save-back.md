# A restart brought back a state that had been given up as wrong

**Fixed.** WRONG

**Found by** the simulator: `states --heavy --ahead --editions` 520006308.

**How it showed.** A replica with a fault that no sketch shows disagreed, and loaded the checkpoint of step 8. Its trainer was replaced just then, and the next loaded the replica's own save of step 8. The fault was back, and stayed until it was next drawn.

**Cause.** A replay gave up only the saves after the step from which it began.

**Fix.** It gives up earlier ones too, unless they are the very bytes of a settled checkpoint.

**A wrong guess** was that the replay had been abandoned. Having such a replica reload the next checkpoint changed nothing, and was not kept.

**Tests.** `TestARestartDoesNotBringBackAStateThatWasGivenUpAsWrong`, and that seed.
