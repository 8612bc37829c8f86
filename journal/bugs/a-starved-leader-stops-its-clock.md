# A leader that is short of processor time stops its rounds' clocks

**Fixed.** PROMISE

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** On a starved machine, nine of the audit's outcomes came after the hard end, by up to 5.5 s. Their receipts said that they were in time.

**Cause.** Each gap of over a second between two of the conductor's turns passed for a time without a leader, and was taken off the clocks. A leader that ran once in 1.25 s had no hard end at all.
That fits those receipts, but the audit's logs do not show the gaps.

**Fix.** Only a gap of over 3 s, after which a peer would count as dead, stops the clocks. The coordinator logs each gap of over a second, so that starvation can be told from a bug.
The promise keeps 1 s and a fiftieth of the deadline for hearing of the first hand-in, and for storing and telling the outcome. A machine that does not run those steps in that time is still late.

**Cost.** A round whose leader is paused for 1 to 3 s has that much less time for repairs.

**Test.** `TestALeaderThatIsStarvedOfProcessorTimeKeepsTheHardEnd`.
