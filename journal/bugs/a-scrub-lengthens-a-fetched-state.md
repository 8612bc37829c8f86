# A scrub lengthened a state that had just been fetched

**Fixed.**

**Found by** a model tracing two aborted steps in a run of 640 volunteers.

**How it showed.** For a minute a peer gave its trainer a file that was four bytes too long. A real trainer refused it. The lab's trainer, which checked no sum, went on with other weights.

**Cause.** The scrub took a whole file that still had its checksums for damaged, and fetched its first chunk again. If that came while the sealed file was read back, its checksum was written behind the end.

**Fix.** Nothing is written behind the end of a sealed file, a scrub passes over one that is not sealed, and a load checks the length. The lab's trainer checks the sum and asks again, and the judge counts each such file as a violation.

**Tests.** `TestAChunkThatIsWrittenAgainLengthensNoSealedFile`, `TestAScrubLeavesAFetchedStateAloneUntilItIsSealed`, `TestATrainerIsGivenNoStateThatHasGrown`, and `TestATraineeTakesAStateOnlyWithItsOwnBytesAndTheReplysSum`.

**Cost.** None.
