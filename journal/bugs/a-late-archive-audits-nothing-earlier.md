# An archive that started late trusted the checkpoint that it found

**Fixed.** WRONG

**Found by** a model reading [the project's records](run-ends-before-the-archive-has-audited.md) (K31).

**How it showed.** It went on from the volunteers' checkpoint, so an earlier error reached its exports with only a note.

**Cause.** Only a gap after its script had begun counted as a missed audit.

**Fix.** The steps before it count as one too: `export` and the schedule fail until the organiser gives `--step` or `--trust-step`, which `status` names. They cannot be audited, as their results are gone.
An archive that had run without a script needs no word, as it was exporting those very checkpoints by the organiser's choice.

**Test.** `TestALateArchiveDoesNotPassOffWhatItFindsAsAudited`.

**Cost.** One restart of an archive that joins a run with its script, once the first results are gone.
