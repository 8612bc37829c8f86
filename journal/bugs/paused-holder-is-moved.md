# A script that paused was moved to another stage, with the only weights of its own

**Fixed.** LOSS

**Found by** a reviewer of [an earlier fix](stage-without-trainers-stops-the-pipeline.md).

**How it showed.** While no state was saved, a trainer that paused for a deadline could be moved to where an owner was wanted. In 26 of 240 random swarms with a paused stage, that stage lost all its peers.
With saved states the last holder stayed, but other paused peers were moved, and would have had to fetch a new state.

**Cause.** [A peer whose trainer does nothing](stage-without-trainers-stops-the-pipeline.md) was placed as one that has none. Such a peer holds nothing, and is the cheapest to move.

**Fix.** One that has had a trainer or a state is *paused*. It does not count as a worker, but it holds its stage's weights unless one that works does, and little but a flaw is worth moving it.
In the same swarms, no paused peer is moved.

**Test.** `TestAPauseDoesNotCostAStageTheOnlyTrainerThatHasItsWeights`.

**Cost.** A peer whose trainer has gone for good is seldom moved to serve as an owner.

**Attacked** by somebody else: read for changes of plan and leader and for false counts, and run through fresh seeds under [a judge that limits each stage's time](judges-excuse-the-wait-for-other-stages.md).
