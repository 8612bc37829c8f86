# An export did not wait for the audit

**Fixed.** WRONG

**Found by** a model testing the archive from outside.

**How it showed.** The run was stopped while the script was 90 steps behind, and the export had the volunteers' error. After a gap that it could not recompute, there was only a note (K31, W11).

**Cause.** The folder did not say that an audit was due.

**Fix.** The footing says so, and names the last file that was found true, and the first step that was skipped. Newer states need `--step`, or the archive's `--trust-step`. `status` names a step for export only once it is borne out. A script that has passed the last checkpoint without a save replays to it.

**Test.** `TestAModelThatIsDoubtedOrLacksAPromisedAuditIsRefused`, `TestAMissedAuditStandsUntilTheOrganiserTrustsThatStep`, `TestAnArchiveAuditsALastCheckpointWhoseStepItHadNotSaved`.

**Cost.** A script that always lags by a checkpoint ends the scheduled exports. One that starts late has promised nothing of earlier steps, and its exports only have a note. Nor has one that was refused for its recipe from the start. The bound of 2 GiB was not scaled with the vector.
