# A pause of the honest savers let a forged state through to a joiner

**Fixed.** WRONG, SECURITY

**Found by** a reviewer of [the comparison of one key's bytes](lying-member-feeds-joiners.md), by reading, and then on real processes.

**How it showed.** Three unlike machines had saved one step, and one of them a forgery. The other two were stopped for 6 s. A joiner was given the forged weights.

**Cause.** No answer passed for no objection. A saver that was silent for 3 s, or that a new leader had not heard yet, was not asked or counted, and the fetcher gave up waiting after 20 s.

**Fix.** The silent count as savers for as long as they have their seats, which is 30 s, unless they have said that they leave, or are known not to have that step.
A comparison ends once one saver is alike, or two agree against the file, or too few are left to do so. A trainer's peer has no timeout of its own, and says in its log what it waits for.

**Tests.** `TestAPauseOfTheHonestSaversLetsNoForgeryThrough`, `TestAComparisonWaitsForSilentSaversWhileTheyHaveTheirSeats`.

**Cost.** Among unlike machines, a joiner can wait 30 s if all the other savers of its state have just died. If no saver is alike and one hangs but still reports, it waits until that one is mended or revoked.

An archive cannot wait, and has [a fix of its own](an-archive-gives-its-comparison-up.md).
