# After a change of leader, `backup` did not warn that no archive had its steps

**Fixed.** LOSS

**Found by** a tester of [that warning](backup-the-archive-cannot-serve.md), on real processes.

**How it showed.** The archive was down and the volunteers were away. Once the coordinators had been restarted, `backup` said only "Saved", and `status` no longer missed the archive. Restored, the run had to give up 44 steps.

**Cause.** A leader that had heard nobody with a state took the run for one that has none.

**Fix.** Receipts say that a stage has had a saved state, from then on. At first that only brought a warning back, which is no fix. Now [`backup` fails](backup-passes-without-its-weights.md).

**Test.** `TestABackupFailsWithoutAnArchiveThoughItsLeaderHasHeardNobodyWithAState`.

**Cost.** Protocol: a field of the receipt. `backup` fails and `status` warns in the moment before the archive has found a new leader. A run of an older release whose trainers send no sketches is covered only from its next receipt.
