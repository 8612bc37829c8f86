# A late dissent can tie two replicas that are both sound by then

**Fixed.** PROMISE

**Found by** the simulator's sweep: `beginning` 1799218720569 `--target`.

**How it shows.** A replica skips a step and trains one step alone. Its trainer then restarts, and recomputes the true state. The other replica catches up two steps later, and both are refused in a tie. That step aborts.

**Cause**, by the story alone. The follower dissents from the wrong word of that earlier step, and nothing tells the conductor that its giver no longer rests on it.

**Why it stays.** That tie is the only thing that takes the wrong word back: its state may be in the archive, or on a copier's disk. To ignore the dissent would leave it vouched for, which is worse than a lost step.
Nor would it help to know that the giver has recomputed since. A faulty trainer makes the same mistake again, and until the follower has arrived nothing tells it from one that is now right.
Its gradient must not count meanwhile, so only a longer wait could take the abort's place. That has not been built.

**Test.** `TestADissentFromAWordThatItsGiverHasSinceRecomputedTiesNobody`.

`ties` 77100011 looked like this bug, and was [another](a-borne-out-follower-still-dissents.md).

`disks` 9910054 is this bug too, by its story alone. There the lone replica and the follower are both lost, and the follower's dissent ties it with a newcomer that has recomputed.

## The fix

[Checkpoints that the ledger names](../130-checkpoints-that-the-ledger-names.md) have replaced all of the above. Only sketches of the open step count, and no wrong state has been given to anybody that a tie would have to take back.

**Tests**, in place of those above: `TestCounts`, `TestALoneMemberThatContradictsItselfOrCannotReplaySettlesNothing`.
