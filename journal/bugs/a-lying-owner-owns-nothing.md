# A test's lying owner sometimes owned nothing

**Fixed.** FLAKY

**Found by** a run of the suite: `TestTheRealJobPutsOutItsBadVolunteersAndNobodyElse` had three suspensions of four, as `uni-0` "never had the chance to misbehave".

**Cause.** The scenario named its liar, but no peer is promised a slice. Why this one had none for 22 rounds was not traced. [A link that was slow stays slow](a-link-that-was-slow-stays-slow.md) would explain it.

**Fix.** The liar is the largest owner of that round. The test's assertions are as they were.
