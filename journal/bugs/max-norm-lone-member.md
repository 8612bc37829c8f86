# An average of NaN could be committed and given to trainers

**Fixed.** SECURITY

**Found by** the review of `394f3b0`.

**How it showed.** Without bounds, one member's parts could make the average NaN. With `--max-norm`, a liar could still hand in first, be left alone at the deadline, and name any result.

**Cause.** Nothing was measured without a bound. With one, only the step's members measured, and a fetched result was checked only against its digest.

**Fix.**
- In every run, members look for values that are not finite in the result, and owners then find whose part brought them. That member is dropped. If nobody's did, the step aborts.
- With a bound, one member does not commit alone while another replica is there that has handed in within the last 8 steps, and is only late or cut off.
- A peer that was not a confirmed member measures a result before its trainer gets it, and refuses one that is not finite or over the bound.

**Tests.** `TestAPartOfNaNsIsLeftOutWithoutAnyBound`, `TestNoTrainerIsGivenTheNaNsOfALiarThatIsTheOnlyMember`, `TestAnAverageThatIsNotFiniteIsNeverCommitted` and `TestNoBoundRestsOnOneMembersWordWhileAnotherIsAtWork`.

**Cost.** One more pass over each mean and result, and one more read of a fetched result. With a bound, a stage of two aborts for as long as one of them misses the deadline, and for 8 steps if its trainer hangs.
That liars who are all of a step's members could still stop a stage so was [another bug](a-lone-liar-stores-nans.md), whose fix gives trainers zeros in place of the refusal.

**Attacked** by somebody else: with honest second members that can never take part, which [stopped the stage](a-bound-stops-a-stage-of-two.md).
