# The simulator's judge blamed a takeover for slices that moved in a later round

**Fixed.** TEST

**Found by** the simulator's sweep: `averaging` 8152003997.

**How it showed.** A whole round after the last takeover, the leader took the slices from an owner that would have needed 1.5 s more, and gave them to others. Members sent their parts to those, and the judge said that a takeover had cost bytes.

**Cause.** In a story of elections, any part that was sent twice after any takeover was held against it.

**Fix.** A part may go to another owner if all parts of that round were sent under one leader. To the same owner, or across a takeover, it is still never sent twice.

**Tests.** The seed is in `TestSeedsThatOnceFailed`. With a new leader that forgets the slices, the old rule and the new caught the same 2 seeds of 1,000.

**Cost.** None to the product.
