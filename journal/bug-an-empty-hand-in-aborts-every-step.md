# One early hand-in aborted every step, if the others computed for longer than the deadline

**Fixed.** STUCK

**Found by** a tester of security.

**How it showed.** The deadline was 2 s, and computing took 3 s. One key of five reported a weight of 0 as each step opened. No step committed, six
aborted each second, and nobody was named. A claimed weight of 1 with no data stopped the run too. With computing below the deadline, the lie did nothing.

**Cause.** The deadline runs from the first hand-in, whoever makes it. The others miss it, and the next steps do not wait for them. An honest trainer
that hands in a weight of 0 at once has the same effect.

**A first fix.** It took only one missed deadline, even if the computing was otherwise short enough: the next steps aborted as fast as they opened, so no trainer was in time for any.
A step without weight now stays open until its deadline for the trainers that missed an earlier one, and they get back in. An abort names the members whose hand-ins started the clock, too.

**Fix.** Such an abort's receipt names the keys that handed in during the first half of the deadline, if none of them brought a gradient that counted. For 1,024 steps their hand-ins start no round
while a less hasty member has yet to hand in, or until they have waited two deadlines. Each further such abort doubles that. Those who missed the deadline are expected again.

**Tests.** `TestAnEarlyHandInAbortsStepsOnlyUntilTheOthersHaveTheirTime`, `TestTrainersThatHaveMissedOneDeadlineGetBackInBesideAnEmptyHandIn`, `TestAnAbortForLackOfWeightNamesWhoHandedInBeforeTheOthers`.
The marked test asked that not even the first step abort. That one still does, so the new test is weaker there.

**Cost.** One abort for each doubling of the deadline that the computing needs, in every 1,024 steps. Beside trainers that hang, a member of weight 0 hears of its aborts ever later.
The judges of the simulator, the lab and the audit are unchanged, so they would report a held hand-in that waits past the hard end.

**What failed.** A weight of 0 was made to start the round but not its clock, while a contributor was heard and had not handed in. The test then passed.
But beside trainers that hang, the step was still undecided after 20 hard ends, and a key that claimed a weight of 1 still had it aborted.

**Why the first step aborts.** The one that has handed in is promised that no round waits for a straggler past the deadline, and nothing tells the others' computing from a hang.
