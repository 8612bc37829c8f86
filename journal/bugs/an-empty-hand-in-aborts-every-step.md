# One early hand-in aborts every step, if the others compute for longer than the deadline

**Open.** STUCK

**Found by** a tester of security.

**How it showed.** The deadline was 2 s, and computing took 3 s. One key of five reported a weight of 0 as each step opened. No step committed, six
aborted each second, and nobody was named. A claimed weight of 1 with no data stopped the run too. With computing below the deadline, the lie did nothing.

**Cause.** The deadline runs from the first hand-in, whoever makes it. The others miss it, and the next steps do not wait for them. An honest trainer
that hands in a weight of 0 at once has the same effect.

**What is fixed.** It took only one missed deadline, even if the computing was otherwise short enough: the next steps aborted as fast as they opened, so no trainer was in time for any.
A step without weight now stays open until its deadline for the trainers that missed an earlier one, and they get back in. An abort names the members whose hand-ins started the clock, and advises a longer deadline.

**Tests.** `TestAnEmptyHandInAbortsNoStepThatOthersStillCompute`, expected to fail. `TestTrainersThatHaveMissedOneDeadlineGetBackInBesideAnEmptyHandIn`, `TestAnAbortForLackOfWeightNamesWhoHandedInBeforeTheOthers`.

**Cost.** Beside trainers that hang, a step without weight takes a deadline to abort.

**What failed.** A weight of 0 was made to start the round but not its clock, while a contributor was heard and had not handed in. The test then passed.
But beside trainers that hang, the step was still undecided after 20 hard ends, and a key that claimed a weight of 1 still had it aborted.

In `a843bb6f` the abort's receipt named such a key, and its next hand-ins started no clock for two deadlines, doubled with each further abort. Steps then committed after one or two aborts.
That was taken back. Beside trainers that hang, an honest member waited past the hard end, which breaks the third promise. A new leader that had heard only that key also aborted a step again.

**Why it stays.** The one that has handed in waits, and is promised that no round waits for a straggler past the deadline. Until the others hand in, nothing tells their computing from a hang.
So a step that they take longer for must go without them, or break that promise. Nor may their late hand-ins count in a later step.

**Not tried.** At its deadline the early member alone could be told that it is out, while the step stays open for the others. Nobody would then wait past a deadline.
But a member learns its outcome from the step's receipt, so that takes a new answer in the protocol and in every trainer's loop.
