# One newcomer leaves the last step unchecked

**Fixed.** HANG

**Found by** a model testing production runs from outside.

**How it showed.** A lone member ended a run and left, and `status` said to add a volunteer. That one replayed every step and exited with 0, and `export` still refused. Only two at once helped.

**Cause.** A checkpoint's two computations had to come from two peers that were both there.

**Fix.** The record speaks for its absent author: the newcomer compares its own replay with that file, unless their marks may be of one computer. In a pipeline the other stages' files stand,
and the newcomer is placed in the stage that lacks the check.

**Tests.** `TestOneLatecomerSecondsTheLastCheckpointOfAMemberThatHasLeft` and `TestALatecomerSecondsNeitherItsOwnComputerNorAnotherState`.

**Cost.** None. If several stages lack the check, each needs its newcomer at the same time, as a checkpoint has all stages.
