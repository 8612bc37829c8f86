# A gradient for another output misled a machine of several GPUs

**Fixed.** MINOR

**Found by** a model testing repairs from outside, with a client of its own.

**How it showed.** After one death the step aborted as `mismatch`, and blamed the sound repairer.

**Cause.** The machine counted an `other_output` answer as a finished pass, and forgot which of its trainers had the graph.

**Fix.** That trainer stays the microbatch's holder, and has finished nothing. It costs nothing.

**Test.** `TestTheGradientThatFollowsOneForAnotherOutputGoesToTheSameTrainerAndCountsOnce`.
