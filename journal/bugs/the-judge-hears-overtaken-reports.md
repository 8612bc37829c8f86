# The simulator's judge took an overtaken report for a sign of life

**Fixed.** FLAKY

**Found by** two models' sweeps: `archive` 471000033 and `disks` 950001236.

**How it showed.** All voters were wiped while messages were late. An abort struck them off, and the judge called the newcomers' next commit short of a quorum.

**Cause.** Their old reports arrived for some seconds more. The conductor ignores one that a later one has overtaken, and the judge did not.

**Fix.** A peer may be silent from 3 s after its newest report. It is surely silent only from its last, as before.

**Test.** `TestAnOvertakenReportEndsNoSilence`.
