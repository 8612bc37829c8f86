# After a change of leader, a round waited past its deadline for peers that had not handed in

**Fixed.** PROMISE

**Found by** the check of the promises, in storms on real processes, as rounds that ended over 2 s late. A developer traced them.

**How it showed.** With a deadline of 6 s, a new leader let a peer back in after 9 s and waited until 11.2 s for its hand-in, which never came.

**Cause.** A new leader gives every seat 2 s to say how far it has come, and takes every silent one for a wrong guess of the last leader's. That time also went to those who had said that they had nothing.

**Fix.** Past the deadline, a member that answers the new schedule without a hand-in is dropped at once. No seat is let back in that had not handed in by the deadline.

**Test.** `TestANewLeaderWaitsPastTheDeadlineForNobodyWhoHasNotHandedIn`.

**Cost.** A trainer that hands in up to 2 s late just after a change of leader no longer counts.
