# An archive that is started late could not check a lone first volunteer, if the ledger names the first weights

**Fixed.** WRONG

**Found by** a tester of [the fix that keeps the way back](no-way-back-to-the-first-weights.md), on real processes.

**How it showed.** A stage's first volunteer trains alone, has a mishap in step 5, and goes at step 45. The archive is started at step 30. The next volunteer is given the wrong state.

**Cause.** The archive began with the state on offer. The conductor gave it the first weights only beside a deposit, and only while no later state was offered.

**Fix.** The archive asks the ledger which the first weights are. Behind a state that is one replica's word, it then fetches the last agreed state on offer, or those weights, and the results since.
That also mends a sibling: an archive that came late, or back, after two replicas had agreed for a while. The lone state counts at once, as it may be the last copy.

**Tests.** `TestALateArchiveLetsANewcomerRecomputeALoneFirstReplica` on real processes, and `TestALateArchiveFetchesTheLastAgreedStateAndTheResultsSince`.
They replace a marked test whose archive was offered no first weights, and so could never have passed.

**Cost.** One more state and up to 128 results are downloaded, and a lone replica that leaves waits while they come. Until the first weights are fixed for good, the archive reads the ledger twice a second for each stage. Protocol: `Standing.mending`.

**What failed.** [To begin with the results alone](late-archive-skips-the-way-back.md) mends only runs in which every trainer makes the first weights.
