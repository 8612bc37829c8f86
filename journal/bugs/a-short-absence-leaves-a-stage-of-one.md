# A short absence leaves another stage with one worker

**Fixed.** MINOR

**Found by** [the storms](../830-the-storms-of-the-repairs.md): `overlap` 83012, in its plans 3 and 5.

**How it shows.** Six peers work in three stages of two. One is away with its trainer for 8 s, and as it returns a peer of another stage is moved to its stage. The stages then have one, two and three, until a later survey.
The first time, that took 30 s, and a fault of 6 s in the lone worker aborted a step. The second time, the run ended so, and `export` refused its last ten steps, which only one machine had computed. Nothing was lost.

**Cause.** The absent peer is planned without, and five peers must leave some stage with one, so the move is judged by speed alone. The first move's forecast was 7.19 s, against 7.20 before the absence.

**Fix.** [No pair is parted while a seated peer is absent](../908-a-stage-of-two.md#a-short-absence).

**Test.** `TestNoPairIsPartedForAStageWhoseOtherWorkerMayReturn`.
