# A backup can sign code for every volunteer

**Fixed**, in production. LEAK

**Found by** a reading of the threat model (K64).

**Cause.** One key signed certificates and code, and a restore needs it for the former.

**Tried** on real processes, for ways that need no new format:

- **A backup without the key** cannot be restored. A lone coordinator has its only other copy on the disk that was lost, so that would trade a leak for a loss.
- **A restore under a new key**, as `--trial` makes it. In 15 s the run's volunteer did not join, and it never would, as its invite pins the old key.

**Fix.** [A second key](../621-a-key-for-code.md), which invites name and only the organiser has. A trial keeps one key.

**Tests.** `TestABackupCannotSignCode`, `TestTheRunsKeyCannotGetPastTheInvites`, `test_a_run_moves_its_key_for_code_out_and_replaces_it`.
