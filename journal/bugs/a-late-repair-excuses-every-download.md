# After a late repair, a round waited for a slow download long past its deadline

**Fixed.** PROMISE

**Found by** the check of the promises, in storms on real processes, as rounds that ended over 2 s late. A developer traced them.

**How it showed.** Three members had the result, and the commit waited up to 1.8 s more for a fourth, already past the deadline. In a script with a deadline of 20 s it came after 34.

**Cause.** A repair in the round's second half excused any download that kept the deadline's pace, until the hard end. A new leader also waited 2 s for each member to say what it holds.

**Fix.** Once three members have the result on disk, both end 1.5 s after the deadline. The others count, unconfirmed, and fetch the rest.

**Tests.** `TestALateRepairKeepsNoRoundWaitingForADownloadTwoSecondsPastTheDeadline` and `TestANewLeaderWaitsForNoWordOnADownloadLongPastTheDeadline`.

**Cost.** After such a round more members are unconfirmed, and own nothing in the next.
