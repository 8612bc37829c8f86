# One key could hold a pipeline's step for hours

**Fixed.** SECURITY, HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** In the pipeline's harness, a peer drew microbatches, told the dealer that it was very slow, and said every four deadlines that it had settled one. The step outlasted the harness's 60 deadlines.

**Cause.** [The limit of ten deadlines](slow-step-is-cut-short.md) began anew at every crossing, and a peer's own count is a crossing.

**Fix.** The dealer also works out its patience without the longest backlog, and without any relay's word for its link. All time that the step stands still beyond that comes out of one allowance of ten deadlines.

**What lost.** Probation for that peer: a liar that swallows microbatches lengthens the backlogs of the honest peers before it, and could get those idled.

**Test.** `TestALiarThatDripsHoldsAStepForTenDeadlinesInAll`.

**Cost.** An honest peer that is far slower than all others is waited for ten deadlines in all. A liar can still cost each step that long until it is revoked, and the only peer of a stage longer.

**Attacked** by somebody else: by reading, for a pause of the dealer that would use up the allowance, and with its test under the new rule for debts. It stood.
