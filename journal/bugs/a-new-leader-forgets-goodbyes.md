# A new leader forgets the open step's goodbyes

**Fixed.** PROMISE

**Found by** a model testing plain averages from outside.

**How it showed.** Three of five leave, and the leader is killed within that step. The step aborted, with the leavers as silent voters.

**Cause.** The new leader took their drops from the old one's schedule, but asked only their own reports who had left.

**Fix.** A goodbye in that schedule stands until its peer is heard again.

**Test.** `TestGoodbyesOutliveTheirLeader`. On real processes the step now committed in 3 runs of 3.
