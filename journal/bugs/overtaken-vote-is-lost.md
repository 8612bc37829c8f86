# A vote was lost if its peer restarted at once

**Fixed.** WRONG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** `lab sim --story archive --seed 3500003 --heavy`. A lone replica handed in on the true weights as it lost power, went wrong in its replay, and handed in again. The second counted.

**Cause.** Sketches were read from each peer's latest report, once it had said hello. A report of the next life could come first, or in the same batch.

**Fix.** Every report's sketch is a vote as it arrives.

**Test.** `TestAVoteCountsThoughAReportOfTheNextLifeHasOvertakenIt`.
