# With a bound, one slow link or full disk stopped a stage of two

**Fixed.** HANG

**Found by** a reviewer of [an earlier fix](max-norm-lone-member.md).

**How it showed.** In a run with `--max-norm`, a lone trainer was joined by one whose uplink is too slow for the deadline, or whose disk is full. Every step then aborted.

**Cause.** [One member may not commit alone](max-norm-lone-member.md) while another replica is at work, and a peer that can never take part counted as one.

**Fix.** A peer that is out for its disk, or until its link is faster, is no such witness. A liar cannot bring that about by being quick.

**Test.** `TestARunWithABoundGoesOnWithoutASecondMemberThatCannotTakePart`.

**Cost.** Beside only such peers, a liar is [as good as alone](a-lone-liar-stores-nans.md). That a stage of two still aborted while one trainer was always late, or the two were cut apart, was [another bug](a-late-trainer-stops-a-bounded-pair.md).
