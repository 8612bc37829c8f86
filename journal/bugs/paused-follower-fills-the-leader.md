# A follower that was paused during etcd's copy made the leader's file grow

**Fixed.** CRASH, then LOSS

**Found by** the review of `394f3b0`.

etcd sent its database with no time limit, and no page is reused while it does.

**Fix.** The copy is given up when a write stands still for 5 s, and is sent again later. It shares its cause and its
fix with [the slow healing of cuts](slow-to-heal.md).

**Test.** `TestALeaderGivesUpACopyThatStandsStill`.

**Cost.** A follower whose disk stalls for 5 s gets the copy again from its beginning.

**Attacked** by somebody else: the proof passes again. Read how its time limits meet the wait for a voter's word, and found nothing.
