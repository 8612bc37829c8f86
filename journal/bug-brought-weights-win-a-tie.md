# Weights that a trainer brings along can win a tie

**Open.** WRONG

**How it shows.** Two replicas are tied. A third trainer saves a copy of the faulty one's weights before it calls `catch_up`. If its peer was lately a member, or has an earlier
state that two replicas bore out, the copy has a vote, and the sound replica is given the faulty state. [A new peer's has none](bug-copy-wins-a-tie.md).

**Cause.** Whether a state was computed from one that the peer gave is kept in memory. So that [a restart takes no true vote](bug-restart-takes-a-true-vote.md), the conductor guesses it from the disk's other states.

**Why it is left.** The mark must be on disk, and be taken back there when the state proves wrong. That was not built. Without the guess, ties stand after a restart until steps are given up,
and a restart is far more common than such a trainer.

**Test.** `TestWeightsBroughtToAPeerThatHasAnAgreedStateWinNoTie`.
