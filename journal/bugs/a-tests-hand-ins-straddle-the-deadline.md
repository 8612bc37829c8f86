# A test's hand-ins were spread over more than its deadline

**Fixed.** FLAKY

**Found by** a run of the suite on a machine so overloaded that 114 other tests failed too: `TestStepsAbortIfEveryUplinkMissesTheDeadline` got an abort with other advice.

**Cause.** It made, wrote and handed in four gradients one after another. The last two came over 2 s after the first, and were rightly dropped as absent, and not as slow.

**Fix.** It hands in all four at once. Its deadline, links and assertions are as they were. A machine that stalls one of four threads for 2 s can still fail it.
