# An archive that starts late trusts the checkpoint that it finds

**Open.** WRONG

**Found by** a model reading [the project's records](run-ends-before-the-archive-has-audited.md) (K31).

**How it shows.** It goes on from the volunteers' checkpoint, so an earlier error reaches its exports with only a note.

**Not tried yet.** Demand `--trust-step` there too, as after a gap.

**Test.** `TestALateArchiveDoesNotPassOffWhatItFindsAsAudited` is expected to fail.
