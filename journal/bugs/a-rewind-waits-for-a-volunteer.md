# A rewind did nothing until a volunteer came

**Fixed.** STUCK

**Found by** following the manual: a run had ended, its coordinator was started again with `--force`, and `rewind --to 0 --yes` timed out beside a sound archive.

**Cause.** A new leader first hears what a stage's peers were doing. One that hears no peer at all takes that for its own trouble, so it never counts them as gone.

**Fix.** A stage that is to roll back waits for them only as long as any takeover does, since the rollback voids its open step.
To take the archive's reports for proof that the leader can hear was not built: an archive often shares its machine.

**Test.** `TestARewindNeedsNoVolunteer`. With real processes and a small model, the rewind took 0.6 s, and a volunteer then trained the same 10 steps to the same loss.
