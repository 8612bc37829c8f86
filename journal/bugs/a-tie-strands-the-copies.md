# With large states, one faulty replica could stall four sound ones

**Fixed.** HANG

**Found by** the simulator's sweep. It came with [the rule that copies are one voice](lone-replica-is-believed.md).

**How it showed.** `lab sim --story ties --target --heavy --seed 91660007`. Four replicas had copied one's state of step 6, and committed steps 7 to 13 together. That one, faulty since, then tied with them.
All loaded step 6 again, and were stuck, as the results since were gone.

**Cause.** Only the last receipt said whom the copies had come from. Once that replica had been away, it passed for one that had recomputed the state apart.
Nor would `revoke` have ended the tie: only a single survivor was believed.

**Fix.** A replica whose own disk rests on the shared word is no voice against it, so the copies outvote it. Two that have recomputed outvote a replica and its copy.
A tie names those who were on one side. Once all others are revoked, that side goes on from the oldest of its states that still leads to the present.

**Tests.** `TestCopiesOutvoteTheirGiverThoughItHasBeenAwaySince`, `TestOneFaultyReplicaStallsNoStageOfFourSoundOnes`, `TestTwoThatHaveRecomputedOutvoteALoneReplicaAndItsCopy`,
`TestATieNamesThoseWhoWereOnOneSide`, `TestATieOfAReplicaAndItsCopiesEndsOnceItsOpponentIsRevoked`.

**Cost.** Protocol: `side` and `lacks_step`.
