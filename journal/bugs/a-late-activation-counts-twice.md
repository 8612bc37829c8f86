# A dead process's last activation can count twice after a change of leader

**Fixed.** WRONG

**Found by** reading [the fix for numbers that repeat](a-microbatch-counts-twice-after-a-failover.md). The pipeline's own tests show it. No real process and no simulated seed has.

**How it shows.** A peer of the first stage restarts, and the leader changes, in one step. An activation of the dead process is still on its way, and arrives only after its receiver has answered the new leader.
So it must be under way for longer than the restart and the election take. Its number is dealt again, and the later stages count those samples twice. Inputs and labels still match, and all replicas get the same average.

The same follows in a ring if a peer of every stage restarts too, and the only one left that has seen the number is a first-stage peer of an older release, which computed its loss.

**Cause.** Only the dead process and the old leader knew the number. The receiver cannot name it yet, and takes frames from the old life until it hears of the new one.

**Fix.** A new leader's courses name the life of each peer that may have forgotten, for the stage after it. A station keeps those names for the step, also under a third leader, and takes no activation from another life.
Its shift echoes them, and the leader is sure of the highest number only once every peer that it needs has echoed the present ones. Older releases cannot join a run, so the ring's case is gone with its test.

**Cost.** Nothing unless a peer has restarted or the step is the run's first. Then it is one more exchange with the new leader, and 20 bytes of a course for each such peer.

**What failed.** The new leader was made to wait 2 s whenever a peer may have forgotten. An activation that took longer still counted twice.
It was then made to deal no more once it knew of any microbatch beside such a peer. A step's first activation still counted twice, as nobody knew of it, and in four of the five cases of
`TestANewDealerRepeatsNoNumberThatARestartedPeerHasForgotten` the first stage finished nothing, which aborts the step.
To deal nothing at all beside such a peer would abort a step whenever a run is restarted.

**Test.** `TestANewDealerRepeatsNoNumberOfAnActivationThatOutlivesItsSender`. With a station that takes any life's, 45 of its 60 cases fail.
