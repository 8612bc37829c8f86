# One key's hellos stalled the conductor

**Fixed.** HANG, CRASH

**Found by** the review of `394f3b0`.

**How it showed.** Hellos of ever new lives, each with 256 paths to IDs that do not exist, stopped all stages within seconds, and the worker crashed as stuck.

**Cause.** The bound on paths was for one hello, and a key can have any number of lives.

**Fix.** Hellos add paths only while the key has fewer than 256. All else that a life leaves with the conductor replaces what the last one left, or is keyed by a peer that exists.

**Test.** estimator: `TestAPeersPathsAreBoundedOverAllItsLives`.

**Cost.** None.

**Attacked** by somebody else: its proof was run again beside the other fixes, and passes.
