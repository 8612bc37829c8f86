# A target's padding passed for room for statistics

**Fixed.** STUCK

**Found by** a tester of [the fix for upgraded trainers](an-upgrade-strands-a-batch-norm-run.md).

**How it showed.** An older release had begun a run with a target and a batch norm of width 64. Upgraded trainers were told that "its vector has 9472 values in place of 9216".

**Cause.** The padding was just as long as the statistics, so the old vector passed for a new one of a run without a target.

**Fix.** Where both fit, the trainer asks its peer whether the run aligns its tensors.

**Tests.** Python: `test_padding_and_room_for_statistics_are_told_apart`.

**Cost.** Such a trainer's recipe is checked only once its peer is placed.

**What failed.** Nothing.
