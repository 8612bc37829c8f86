# One member could choose the state's size that the planner counts on

**Fixed.** MINOR

**Found by** a tester of security, by reading. A test of the census then showed it.

**How it showed.** One key of three listed a newest state of a terabyte, and that became the run's size of a state. By the planner's rules, every peer with `--stage-memory-mb` then gets no microbatches, in any stage, and no move for speed is worth its fetch.

**Cause.** The size was that of the newest state, whoever listed it.

**Fix.** A stage's size is the largest that two keys list, or that the only one does.

**Tests.** `TestOneKeyCannotChooseTheSizeThatThePlannerCountsOn`.

**Cost.** A state that grows counts at its new size once a second key has saved it. A key is still believed if no other lists a state of that stage, and one of two can have the size underrated.

**What failed.** Nothing.
