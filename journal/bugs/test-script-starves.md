# The simulator's tests starved the real swarms beside them

**Fixed.** A fault of the tests, not of the product.

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**How it showed.** `.ci/run` once failed in five packages that run real swarms, while the simulator's tests held 17 GB under the race detector.

**Cause.** Each of the simulator's twenty parallel tests played one story on every core, so hundreds were in memory at once.
And `scripts/test` ran them beside the real-time tests, trusting `nice`, which shares out neither memory nor a contended host's cores.

**Fix.** All callers of `sim.RunMany` share one story for each core. `scripts/test` begins the real swarms, Go's and Python's, only when
the linters, the builds and the pure cores' tests have ended.

**Test.** `scripts/test` itself: it prints when each part starts and ends.

**Cost.** The script takes the sum of its two halves, and no longer the longer of them.
