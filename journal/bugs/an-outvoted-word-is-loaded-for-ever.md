# A replica that its copies had outvoted loaded its wrong state again in every step

**Fixed.** HANG

**Found by** the simulator: `beginning` 1799218000402 `--heavy`, once another fix had changed its timing.

**How it showed.** A stage's only member [computed a step twice](a-second-word-outvotes-the-first.md), the second time with a mishap. The copies of its first state outvoted it. It then loaded its second, was refused, and so on in each step.

**Cause.** A peer doubted the state that its trainer had come from only if two replicas had agreed against it. Copies have one voice for 96 steps, and the dispute spares the step that they have copied.

**Fix.** It also doubts that state if it is one replica's word, and a step that elected another has refused the trainer. As ever, the doubt ends if there is no other way.

**Tests.** `TestAReplicaThatCopiesHaveOutvotedDoubtsTheWordThatItCameFrom`, and that seed's `TestALoneReplicaThatHasComputedAStepTwiceOutvotesNoCopyOfTheFirst`.

**Cost.** If the mishap came after the load, the peer fetches a state where it could have used its own.
