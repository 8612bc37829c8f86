# A lone member's new states kept its joiners waiting for ever

**Fixed.** HANG

**Found by** the simulator's sweep: `lies` 932125 `--target`.

**How it showed.** All volunteers but one lost their disks, and with them the first results. Ten joiners fetched that one's state again and again, and loaded none.

**Cause.** Before a joiner loads one replica's word, it seeks the results that would check it, for 17 s while a peer that is heard has not said that it lacks them. Each newer state began that wait anew, and forgot who had answered.
The seed passed once the living were asked first, but a peer that is heard and cannot be reached, as behind NAT, had the same effect.

**Fix.** After twice that time in all, only the replica whose word it is is waited for.

**Test.** `TestALoneReplicasNewStatesDoNotRenewTheWaitForAPeerThatIsNeverReached`.

**Cost.** A third peer that has the result, and is out of reach for 34 s, no longer has a lone replica checked.
