# `status` had no concern about a new archive that lacked a backup's weights

**Fixed.** LOSS

**Found by** a model moving an archive as the manual says, on real processes.

**How it showed.** Once the old archive was gone, a restored backup stalled, in three ways:

- It was the one before the last, whose copy had yet to end.
- The run had been rewound by three steps, to before the backup's last. None of it was copied, so a restore lost 45 steps more.
- `6bd6e28e` or `4ce75f1` had made it.

**Cause.** Only the last backup was asked about, and one that could not be copied passed for copied.

**Fix.** The one before counts too, while another archive has it. Of a backup that a rewind has cut, the steps that still count are copied: a restore then goes on from the rewind's step, after a `rollback`.
What was given up, and an older release's files, cannot be fetched without new messages. So beside a second archive, such a last backup is a concern until a new one is made.
The manual says that those stay with the old folder.

**Test.** `TestAnArchiveIsTakenToHaveTheBackupsOnlyOnEvidence`. On real processes the first case now restores whole, and the others ask for a new backup, which does.

**Cost.** A run with two archives is asked for a backup after such a rewind or upgrade. No report shows which has the old one, so both are named.
