# Among unlike machines the census stalled the conductor, and one key could repeat it at will

**Fixed.** HANG, SECURITY

**Found by** a reviewer of [the comparison of states](lying-member-feeds-joiners.md), by reading and a benchmark.

**How it showed.** Where no two peers save the same bytes, a census took 11 ms for a stage of 80, and 0.5 s for one of 640. The conductor takes ten a second.
A key that named any forger had most of that done again for each order that it got.

**Cause.** Each comparison of two sources listed all the savers of their steps.

**Fix.** They are counted once in a census.

**Test.** `TestACensusOfUnlikeMachinesAndAnyKeysAdviceAreCheap`.
