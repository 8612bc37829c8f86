# A backup of `394f3b0` stalls if it is restored after the upgrade

**Open.** LOSS

**Found by** a model testing checkpoints from outside, on real processes.

**How it showed.** The run was backed up with its archive 3 steps behind. Upgraded with `--history-gb 0`, the archive deleted the inherited states 31 and 33. The restored run stalled, and could not roll back (2 of 2). That release promised no weights for a backup.

**Cause.** Not traced. It passes if the backup is restored at once, or after a polite stop with the default history (those two were changed together).

**Test.** None yet.
