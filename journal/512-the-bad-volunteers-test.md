# The test of the bad volunteers

Since `15125bd6`, `TestTheRealJobPutsOutItsBadVolunteersAndNobodyElse` had been loosened in three ways. One is put back, and two rested on a wrong result.

**Placement by chance, and equal slices: put back.** The test now also runs with the planner's placement and slices. There every bad volunteer must be ejected, unless the report shows that it was rested,
or was a liar without a slice. That excuse is needed, as [links read low on a busy machine](bugs/bad-volunteers-that-rest.md). The run that leaves nobody such an excuse stays, and wants all four.

**No step may abort: that was wrong.** We ran the peers and coordinators of `15125bd6` through the old test's 18 rounds, under today's judge:

    swarmweave lab run scenarios/bad-volunteers-16.yaml --rounds 18 --product swarmweave-15125bd6 --out out/old

It passes the old demands: no abort, and all four out by round 12. But it does so by cutting weights. In round 6 a peer's 11 microbatches count for 0.11 in its stage, and in full in the other.
That is no gradient of any batch. The judge finds six such cuts, in rounds 6 to 9. Its eight other violations may only show that today's trainer refuses inputs in a way that those peers do not know.

A stage cannot take microbatches out of its sum, so until a step can have them done again, the only right outcome is an abort. The test allows one only in a round that a bad volunteer has spoilt, or the kill.
When repairs come, that list should shrink to false activations.

**18 rounds: that followed from it.** Whoever spoils a step sits out 2, 4, 8 more, and cannot be caught meanwhile. In five runs as planned, at loads of 20 to 60, the last was out in round 17, 17, 24, 17 and 17.
What the 18 rounds really bounded is the harm: the last of the four could misbehave in nine. The test now says so of each. The most in those runs was five. The archive is held to its bound at round 18 again, as well as at the end.
