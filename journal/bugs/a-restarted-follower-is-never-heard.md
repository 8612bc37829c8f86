# A follower whose peer had restarted never dissented again

**Fixed.** WRONG

**Found by** a tester of ties and states, on real processes.

**How it showed.** A follower's peer was killed and started again, while its trainer lived on. The lone member then had a mishap. The follower saved the true state again and again, but no tie came.

**Cause.** Only a state that the peer gave has a vote, and a restart forgets that. Nothing but a tie made such a trainer recompute, and only a vote makes a tie.

**Fix.** When a lone replica contradicts the save of a trainer that has no trace, that trainer recomputes from an agreed state on its own disk. Its next save is then a dissent.

**Test.** `TestAFollowerWhosePeerHasRestartedRecomputesSoThatItsDissentIsHeard`.

**Cost.** One replay from the last agreed state, and a tie that comes a save later.

**If the results since that state may be gone**, recomputing would give the trainer the other's state. At first it kept its own, and was not heard until it handed in.
It now dissents as it is, provided that the difference is more than a long replay explains (`TestARestartedFollowerThatCannotRecomputeDissentsAsItIs`).
So a trainer that has brought wrong weights can tie a lone replica by a save, as it could by a hand-in.
