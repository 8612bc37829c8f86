# A pause of a lone replica made a returner copy its wrong state

**Fixed.** WRONG

**Found by** a tester of ties and states, on real processes.

**How it showed.** A replica had one mishap while it was alone. Its peer was away for 10 s just as the sound replica came back. That one then loaded the wrong state,
though every result was still there to recompute the true one, and no tie ever came.

**Cause.** A replay counted as stuck after 3 s without a chunk, whether the holders lacked the result or were only silent. Once a state was on offer, the result was never asked for again.

**Fix.** One replica's word is fetched as before, which shows that its holder is back. But before it is loaded, the result is asked for once more, until the state's giver, if it has a seat,
and all holders that the conductor hears have said that they lack it, or 17 s have passed. A peer that is still reading its disk after a restart no longer says that it lacks a result.

**Also.** A copy that was fetched in vain then made the returner's own agreed state spare, so that a tie went back to the copy. **Found by** the simulator's sweep. A copy now replaces nothing until the trainer has loaded it.

**Tests.** `TestAStuckReturnerAsksALoneReplicaAgainBeforeItLoadsThatOnesWord`, `TestACopyThatTheTrainerHasNotGoneByMakesNoAgreedStateSpare`, `TestATieAfterAStateWasFetchedInVainEndsOnTheTrueWeights`.

**Cost.** A state may be fetched in vain. Where the result is really gone and one of those does not answer, a returner waits 17 s longer.

**What failed.** Waiting for every seat: wiped keys then kept a sound peer out of a step (`TestOneFaultyReplicaStallsNoStageOfFourSoundOnes`).

**What stays.** If all who have the result are away for those 17 s too, it counts as gone: see [a lone replica is believed](lone-replica-is-believed.md). They may never come back.
