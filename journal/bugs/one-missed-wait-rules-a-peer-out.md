# One missed wait could rule a peer out for good

**Fixed.** PROMISE

**Found by** the simulator's sweep.

**How it showed.** In the simulator (`ties`, seed 90490005, with `--target --heavy`, on `d38b5e66`) a storm had put a peer behind, and it missed the next step by half a second.
The step after that did not wait for it, though the faults were over, and named a longer deadline.

**Cause.** One wait in vain was taken to show that its link is too slow. It would have been tried again only after fetching twice as fast.

**Fix.** That takes two waits in vain. With this rule the same seed, on the same commit, counts the peer in the next step.

**Test.** `TestOneWaitInVainRulesNoPeerOut`.

**Cost.** A joiner whose link really is too slow can cost one more deadline, within the four that are promised.
