# One early hand-in aborts every step, if the others compute for longer than the deadline

**Fixed.** STUCK

**Found by** a tester of security.

**How it showed.** The deadline was 2 s, and computing took 3 s. One key of five reported a weight of 0 as each step opened. No step committed, six
aborted each second, and nobody was named. A claimed weight of 1 with no data stopped the run too. With computing below the deadline, the lie did nothing.

**Cause.** The deadline runs from the first hand-in, whoever makes it. The others miss it, and the next steps do not wait for them. An honest trainer
that hands in a weight of 0 at once has the same effect.

**An earlier fix.** It took only one missed deadline, even if the computing was otherwise short enough: the next steps aborted as fast as they opened, so no trainer was in time for any.
A step without weight now stays open until its deadline for the trainers that missed an earlier one, and they get back in. An abort names the members whose hand-ins started the clock.

**Tests.** `TestAKeyThatHandsInNothingAtOnceAbortsFewSteps`, the others in the three files `haste_test.go`, and the simulator's `haste` story.
They replace a test which asked that not even the first step abort, as the third promise says it must. Also `TestTrainersThatHaveMissedOneDeadlineGetBackInBesideAnEmptyHandIn`, `TestAnAbortForLackOfWeightNamesWhoHandedInBeforeTheOthers`.

**Cost.** Beside trainers that hang, a step without weight takes a deadline to abort.

**What failed.** A weight of 0 was made to start the round but not its clock, while a contributor was heard and had not handed in. The test then passed.
But beside trainers that hang, the step was still undecided after 20 hard ends, and a key that claimed a weight of 1 still had it aborted.

In `a843bb6f` the abort's receipt named such a key, and its next hand-ins started no clock for two deadlines, doubled with each further abort. Steps then committed after one or two aborts.
That was taken back. Beside trainers that hang, an honest member waited past the hard end, which breaks the third promise. A new leader that had heard only that key also aborted a step again.

**Fix.** Once a late hand-in has shown that the others were computing, [such a key may begin no round](../240-who-may-begin-a-round.md). That still costs a few aborts under each leader.
