# Idle peers that sat the last step out gave the export their statistics

**Fixed.** WRONG

**Found by** a tester of [the fix for restarted idlers](restarted-idlers-give-the-export-their-statistics.md), on real processes.

**How it showed.** The export had statistics of 0 batches, though both workers had saved that step (2 of 7 tries).

**Cause.** The census put last only the states of members without weight. A peer whose trainer was away in that step is no member, so it tied with the workers.

**Fix.** Among states that are otherwise as good, that of a member of the last step comes first. This counts after closeness to the reference, so it never brings in weights that may have drifted.

**Test.** `TestAWorkersStateIsOfferedBeforeThatOfAPeerThatSatTheStepOut`.

**Cost.** A member's state is fetched though more peers may hold a copy of the other.

**What stays.** Only the last receipt tells who has worked. See also [the case in which no worker has saved](idle-peers-statistics-are-taken.md).
