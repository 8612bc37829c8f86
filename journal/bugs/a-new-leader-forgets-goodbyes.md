# A new leader forgets the open step's goodbyes

**Open.** PROMISE

**Found by** a model testing plain averages from outside.

**How it shows.** Three of five leave, and the leader is killed within that step. The step aborts, with the leavers as silent voters.

**Cause.** A goodbye is only in the leader's memory until the next receipt.

**Left to try.** Keep goodbyes in the open round's record, even before the round has begun.

**Test**, marked as expected to fail: `TestGoodbyesOutliveTheirLeader`.
