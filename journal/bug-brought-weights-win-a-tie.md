# Weights that a trainer brings along can win a tie

**Open.** WRONG

**How it shows.** Two replicas are tied. A third trainer saves a copy of the faulty one's weights before it calls `catch_up`. If its peer was a member within the last 32 steps,
the copy has a vote, and the sound replica is given the faulty state. [Any other peer's has none](bug-copy-wins-a-tie.md).

**Cause.** Whether a state was computed from one that the peer gave is kept in memory, and a restart forgets it. So a late member's state is taken for a computed one.

**Why it is left.** The mark must be on disk, and be taken back there when the state proves wrong. That is still to be built.
[A wider guess](bug-restart-takes-a-true-vote.md), which gave more such peers a vote, was undone (`TestWeightsBroughtToAPeerThatHasAnAgreedStateWinNoTie`).

**Test.** `TestWeightsBroughtToAPeerThatWasLatelyAMemberWinNoTie`.
