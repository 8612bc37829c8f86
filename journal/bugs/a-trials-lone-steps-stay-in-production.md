# A lone member's steps in a trial stay in production

**Open.** WRONG

**Found** by a model reading what [two computers](../1010-two-computers-bear-the-weights-out.md#what-is-left) leave unchecked.

**It shows** if a trial's only member has wrong weights for over a hundred steps, and the run then gets `set --production`. Newcomers load her state, and agree on it.

**Cause.** A trial settles a lone member's checkpoints, and then drops the results before them. [The replay](../623-steps-on-wrong-weights.md) covers only the steps since.

**A fix** must keep every result of a trial until a second machine has replayed it, or refuse production to such a run. Neither was built.

**Test.** `TestAStateThatATrialHasBelievedIsNotGivenToANewcomerInProduction` is marked.
