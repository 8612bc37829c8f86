# An owner that was refused and hands in again may no longer own

**Fixed.** PROMISE

**Found by** the simulator's sweep: `ties` 8160028377.

**How it showed.** A stage's only owner handed in NaNs, was refused by its own peer, and rightly went on owning. It then handed in sound values, too late to count. The judge objected to the next schedule.
The judge was right: had the result not been whole by then, the step would have aborted with "no peer can aggregate".

**Cause.** A seat that is out for bad input and has a hand-in was taken for one that others have found fault with, by the conductor and by a successor. But the hand-in can be a later one.

**Fix.** The conductor remembers that the drop came first. While it stands, schedules do not name the later hand-in, which a successor hears of from the peer.

**Tests.** `TestTheOnlyOwnerGoesOnOwningIfASoundInputFollowsARefusedOne`, `TestARefusedOwnerThatHandsInAgainIsScheduledAsOneThatMayOwn`.

**Cost.** None.

**What failed.** Nothing.
