# An honest joiner with very different data can be suspended

**Fixed.** WRONG

**Found by** the author of [the guard's rule](../335-a-gradient-counts-whole.md).

**How it showed.** Its gradients were 7 to thousands of times the others', so they were left out, and it was suspended within ten steps. The model never learnt its data. That happened in 17 of 20 runs, and to a founder in 3 of 20.

**Cause.** The guard held a newcomer against the stage's present gradients, which are those of data that has been learnt.

**Fix.** [A key is held against itself](../377-a-key-is-held-against-itself.md), and a newcomer against the largest gradients that were ever usual. Over 25 times those is wild, as for anybody.

**Tests.** `TestAJoinerWithOtherDataCountsInFullAndIsOnlyNamed`, `TestAMemberIsNotBlamedWhenTheOthersGradientsShrink`, and `scripts/checks/honest_volunteers.py`.

**Cost.** [A slip from a key's first step is only named](attacks-that-look-like-honest-work.md). [A member whose data changes later](an-honest-leap-can-be-suspended.md) is another case.
