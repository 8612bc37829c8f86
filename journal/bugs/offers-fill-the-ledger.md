# One member could make the coordinators store 1 MB with each call

**Fixed.** SECURITY, CRASH

**Found by** the review of `394f3b0`.

**How it showed.** 900 offers of first weights, each with a sketch of 1 MB and each calling the last one lost, took a coordinator to 1.75 GB of disk and 3.1 GB of memory in 19 s.

**Cause.** An offer was stored as it came, as often as it came. Only reports counted against a key's bytes.

**Fix.** The door takes no snapshot of over 4 kB, nor a sketch that fails `drift.Check`. Every request counts against the key's 2 MB a second. Only a seat can offer, and a stage's offer is replaced once in 2 s at most
([first-weights-hijack](first-weights-hijack.md)).

**Tests.** outside: `TestFirstWeightsAreReplacedSeldom`, `TestPaddingReachesNobodyElse`; control: `TestTheBytesOfEveryCallCount`.

**Cost.** None beyond those of the fixes that it shares.
