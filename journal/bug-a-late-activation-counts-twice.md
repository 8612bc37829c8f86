# A dead process's last activation can count twice after a change of leader

**Open.** WRONG

**Found by** reading [the fix for numbers that repeat](bug-a-microbatch-counts-twice-after-a-failover.md). The pipeline's own tests show it. No real process and no simulated seed has.

**How it shows.** A peer of the first stage restarts, and the leader changes, in one step. An activation of the dead process is still on its way, and arrives only after its receiver has answered the new leader.
So it must be under way for longer than the restart and the election take. Its number is dealt again, and the later stages count those samples twice. Inputs and labels still match, and all replicas get the same average.

The same follows in a ring if a peer of every stage restarts too, and the only one left that has seen the number is a first-stage peer of an older release, which computed its loss.

**Cause.** Only the dead process and the old leader knew the number. The receiver cannot name it yet, and takes frames from the old life until it hears of the new one.

**What failed.** The new leader was made to wait 2 s whenever a peer may have forgotten. An activation that took longer still counted twice.
It was then made to deal no more once it knew of any microbatch beside such a peer. A step's first activation still counted twice, as nobody knew of it, and in four of the five cases of
`TestANewDealerRepeatsNoNumberThatARestartedPeerHasForgotten` the first stage finished nothing, which aborts the step.
To deal nothing at all beside such a peer would abort a step whenever a run is restarted. A course could name each neighbour's life, so that a receiver refuses the old one before it answers. That changes the protocol, and was not built.

**Tests.** `TestANewDealerRepeatsNoNumberOfAnActivationThatOutlivesItsSender` and `TestANewDealerRepeatsNoNumberThatOnlyAnOlderPeerOfARingHasHadTheLossOf` are expected to fail.
