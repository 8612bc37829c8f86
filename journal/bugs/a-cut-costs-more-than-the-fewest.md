# A cut dropped a sound peer as well as those that were cut off

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

**How it showed.** Two peers of four were cut from the other two, and three were dropped. In 1,500 scripted rounds in which those four cuts were found in any order, 425 were left with fewer than two members.

**Cause.** Cuts are found one by one, so the first peer to go could be on the side that stayed. It was never let back, as it was still cut from the others, though they were out too. The only owner could be dropped as well.

**Fix.** A peer that is cut only from those who are out comes back. A run's only owner stays while it reaches half of the stage. None of the 1,500 fails now.

**Test.** `TestACutBetweenTwoPairsCostsOnlyOnePair`.

**Cost.** A retry for the return.
