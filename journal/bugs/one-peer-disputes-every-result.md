# One peer that disputed results aborted every round

**Fixed.** HANG

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**How it showed.** A peer with bad memory, or a liar, had every step abort after 16 attempts, though all others agreed. With a bound on norms, one false measure was enough.

**Cause.** Any disagreement meant a retry, and nobody was held to account for it.

**Fix.** A dispute is counted against a peer that reports a conflict or another tag, or a digest that most holders contradict. From the second disagreement on, two that differ wait for a third.
At its third dispute a member is dropped, and a guest loses its slices, if two others are left, and more than dispute. The count goes on into the next round, until a step commits without one.
A member that alone finds the average too large, where two others with the same bytes do not, is dropped at once.

**Tests.** `TestAPeerThatAloneDisputesTheResultIsDropped`, `TestADisputeThatPassesCostsNobodyItsPlace` and `TestAMemberThatAloneFindsTheAverageTooLargeIsDropped`.

**Cost.** Each round that such a peer takes part in has one retry. Of two members, nothing tells which is wrong, so their steps still abort. An owner could [have a member dropped so](an-owner-frames-a-disputer.md), which is mended too.

**Attacked** by somebody else: on real processes, with one of four peers built to garble its digest. Six steps of six committed the right average without it, the first in 6 attempts and the others in 2.
