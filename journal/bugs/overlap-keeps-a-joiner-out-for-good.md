# With overlap, a joiner beside a slow holder never gets in

**Fixed.** STUCK

**Found by** the audit's trial `spares`.

**How it shows.** A spare on 1 Mbit/s stands in for its stage's dead workers. They come back, and fall further behind with every step. No step waits, nobody is told a deadline, and the stage stays on one disk.

**Cause.** A step that was computed ahead never waited for a peer that lacked more than one result. But with overlap the holder's uplink is never idle, so only a step that waits lets a joiner gain.

**Fix.** In a stage with one or two members, such a step waits as any other once the peer has trailed for two deadlines.
The members' uplinks, shared among the microbatches, the rounds and all who are behind, also bound the rate from which the needed deadline is worked out.

| A result takes the holder | Before, with a deadline of 6 s | Now |
| --- | --- | --- |
| 1 s | not in after 280 s | in after 70 s |
| 2 s | the same | told 17 s, and with that in after 110 s |
| 3 s | the same | told 20 s, and with that in after 149 s |

These are the simulator's.

**What failed.** Waiting alone did not pass the audit: two joiners need 6.3 s of that uplink for each step, and the deadline is 6 s.
With no share for the rounds, the case of 2 s just broke even, and was neither let in nor told.

**Test.** `TestWithOverlapAJoinerBesideOneSlowHolderGetsInOrIsToldWhichDeadlineWouldDo`.
