# A new leader tied the first two replicas that it heard

**Fixed.** PROMISE

**Found by** the simulator's sweep.

**How it showed.** `archive` 97202133 with large states. After a change of leader, a sound replica was refused in a tie with a faulty one. Two more that agreed with it were heard 0.1 s later.

**Cause.** A tie waited for unheard replicas only in the leader's first second, and these had been with the old leader for longer.

**Fix.** It also waits for a second after any seat's hello, within the deadline.

**Test.** `TestTheFirstTwoToFindANewLeaderAreNotTiedWhileAThirdIsOnItsWay`.

**Cost.** Such a tie can begin a second later.
