# Wrong weights counted if the sound replica was late, or had died

**Fixed.** WRONG

**Found by** a model testing pipelines from outside.

**How it showed.** In a stage of two, one update went wrong. If the sound replica's update took 4 s, the step committed on the wrong weights. If its trainer died after both had shown their sketches, it was blamed, and the faulty one went on.

**Cause.** A member without cells owed no vote, and a replica without work showed its sketch only beside a receipt's lone member.

**Fix.** [Any replica votes](../1010-two-computers-bear-the-weights-out.md). A production step waits for a second computer, and a trial's until its deadline for a member that is applying the last result.

**Tests.** `TestALateReplicasVoteIsAwaitedBesideALoneWorker`, `TestAProductionStepWaitsForASecondComputersSketch`, `TestASecondSketchOutlivesItsVoterAndItsLeaderButNotARevocation` and `TestAnOutvotedReplicaIsToldThoughItIsOutOfTheStep`.

**Cost.** In a trial's stage of two, a trainer that freezes in its update holds one step until the deadline.
