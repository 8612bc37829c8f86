# A liar that is a step's only member can have an average of NaN committed

**Open.** SECURITY

**How it shows.** A key hands in first, is left alone at the deadline, and names the digest of NaNs. The receipt is stored. [Every other peer refuses that result](bug-max-norm-lone-member.md), so the stage stops there.
With `--max-norm` it takes two keys, or one beside peers whose links or disks keep them out.

**Cause.** Only members and guests see a result before its receipt is stored.

**What failed.** Demanding a second member in every run, as with a bound. An honest stage of two then aborts whenever one of them is late, where the late one should be dropped.
And it gains little, as a liar without a bound can as well name 1e38.

**What is fixed.** A late peer now [attends](../docs/protocol.md#attendants), and measures the result before the commit: `TestALoneLiarsAverageIsNotCommittedWithoutABound`.

**What is not.** The liar can keep the result from that peer, which looks like a bad path between two honest ones.
