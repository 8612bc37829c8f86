# A new leader forgets goodbyes

**Open.** MINOR

**Found by** a model testing rounds from outside, on `15e1788d`.

**How it shows.** Three of five leave politely, and the leader is killed. The next step aborts. That happened in 4 runs of 4.

**Cause.** The new leader still counts the leavers as voters.

**Test.** None yet.
