# A liar that was a step's only member could stop its stage with an average of NaN

**Fixed.** SECURITY

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** A key hands in first, is left alone at the deadline, and names the digest of NaNs. The receipt was stored. [Every other peer refused that result](max-norm-lone-member.md), so the stage stopped there, even once the key was revoked.

**Cause.** Only members and guests saw a result before its receipt was stored, and a refused result had no way past it.

**What failed.** Demanding a second member in every run. An honest stage of two then aborts whenever one of them is late.

**Fix.**
- A late peer [attends](../269-waits-repairs-and-moves.md#attendants), and measures the result before the commit: `TestALoneLiarsAverageIsNotCommittedWithoutABound`.
- The liar may be alone in its stage, or, in a run without a bound, keep the result from that peer. Its receipt is then stored. But the average of a step
  whose bytes are not finite, or over the bound, is all zeros for every trainer, with a notice. That follows from the bytes alone, so replicas stay equal, and the liar could as well have handed in zeros:
  `TestAStageGetsPastTheResultOfALiarThatWasAloneInIt`.

**Cost.** That step is an update with a zero gradient, or with the PyTorch wrappers one that moves only the schedule. Its receipt still has the digest of the liar's bytes, and only the peers' logs and trainers tell the organiser.
A liar that serves no bytes at all holds its stage up until it is revoked, as any only holder does.

**Attacked** by somebody else: only a notice, meant for people, told a program that its zeros were no average. The reply now says so too.

**Attacked** by somebody else, with changes of leader and several groups: [attendants were missed](attendants-are-missed.md).
