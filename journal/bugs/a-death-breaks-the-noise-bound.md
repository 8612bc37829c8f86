# A death broke the bound on the noise

**Fixed.** WRONG

**Found by** a model testing the core from outside.

**How it showed.** A member with a vector that is hard to code died after its upload. The step committed with a noise of 0.13, under a bound of 0.05.

**Cause.** A member told its error only with the whole result. One that was gone by then got the others' median.

**Fix.** It tells it as soon as it has coded its parts, and the seat keeps it, across leaders. A part whose error is untold does not count.

**Test.** `TestADeadMemberCountsOnlyIfItHasToldItsError`.

**Cost.** A member that dies between its last part and its next report is dropped, after 2 s.
