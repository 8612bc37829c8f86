# A storm can cost a sound peer a step that had time for it

**Open.** MINOR

**Found by** the simulator.

**How it shows.** The judge counts these drops as avoidable. In `averaging` 880024 and 880437, a step commits without a peer's first hand-in. In 880390, a sound peer's upload misses the deadline of 4 s.

**Cause.** A step does not wait for a peer that no trainer has used yet, which the judge does not allow for. 880390 was not traced.

**Test.** Expected to fail: `TestAFirstHandInBeforeTheDeadlineCounts`, `TestASoundPeersUploadCountsInAStorm`.
