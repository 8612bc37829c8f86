# One early hand-in aborts every step, if the others compute for longer than the deadline

**Open.** STUCK

**Found by** a tester of security.

**How it showed.** The deadline was 2 s, and computing took 3 s. One key of five reported a weight of 0 as each step opened. No step committed, six
aborted each second, and nobody was named. A claimed weight of 1 with no data stopped the run too. With computing below the deadline, the lie did nothing.

**Cause.** The deadline runs from the first hand-in, whoever makes it. The others miss it, and the next steps do not wait for them. An honest trainer
that hands in a weight of 0 at once has the same effect.

**Fix.** None. An abort for lack of weight now names the members whose hand-ins started the clock, if others were late for it, and advises a longer deadline.

**Tests.** `TestAnEmptyHandInAbortsNoStepThatOthersStillCompute`, expected to fail. `TestAnAbortForLackOfWeightNamesWhoHandedInBeforeTheOthers`.

**Cost.** None.

**What failed.** A weight of 0 was made to start the round but not its clock, while a contributor was heard and had not handed in. The test then passed.
But beside trainers that hang, the step was still undecided after 20 hard ends, and a key that claimed a weight of 1 still had it aborted.
A fix must run the clock from more than one key's word, and so changes what the hard end promises.
