# A test's lying owner sometimes owned nothing

**Fixed.** FLAKY

**Found by** a run of the suite: `TestTheRealJobPutsOutItsBadVolunteersAndNobodyElse` had three suspensions of four, as `uni-0` "never had the chance to misbehave".

**Cause.** The test took it that a fast peer gets a slice, which nobody promises. A link's estimate rises only by what it carries for a second, and a peer that owns nothing moves 1 MB a round here. So one that first reads low, as on a busy machine, stays so. That run's logs were not kept, but two trials show it:

| The liar's line | Its slices |
| --- | --- |
| 50 Mbit/s while it is measured, and 300 from round 1 on | none in 30 rounds, with the same message |
| 300, then 10 for 8 s | none in rounds 2 to 5, and 40% again from round 8 |

Such a peer is still a member of every round. Only speed is lost, in rounds that take under a second.

**Fix.** The test runs with `--slices equal`, so that every member owns. Its scenario and its assertions are as they were. The liar has an eighth of the vector and not two fifths, which is harder to catch.

**What failed.** Having the largest owner lie. That may be a peer that misbehaves already, or may lose its slice.
