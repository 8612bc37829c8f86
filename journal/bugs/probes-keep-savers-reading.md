# One key could keep a stage's savers reading their states

**Fixed.** SECURITY

**Found by** a reviewer of [the comparison of states](lying-member-feeds-joiners.md), by reading.

**How it showed.** Any key, with no seat, named a new seed in each report. Three savers then read and sketched their whole states without end, and honest probes waited behind those.

**Cause.** A probe costs its maker nothing, and was not limited.

**Fix.** A key may make one only in a stage in which it has had a place, and no more often than it could fetch that state at 25 MB/s. The size is the least that others report.

**Test.** `TestOneKeyCannotKeepSaversReadingTheirStates`.

**Cost.** A peer that fetches two states in quick succession waits longer for the second's finding.
