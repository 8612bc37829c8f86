# An archive that is away while it fetches or compares a state can keep it unchecked

**Fixed.** WRONG, SECURITY

**Found by** the author of [the fix for a paused archive](a-paused-archive-keeps-an-unchecked-state.md), by reading. The test below shows the first case.

**How it showed.** The savers delete a step while the archive is silent, and it counts on one key's bytes in two cases:

- It was silent during the fetch, and has no state of that stage from the 96 steps before.
- It had sealed the file because the other savers were silent, and is itself away when they come back and go on.

Until it has a later state, `export` gives that one, with its note on one key's word, and `backup` fails. If the giver lied and all volunteers then go, newcomers train on from the forgery.
A later tester saw worse on real processes, in one run of one: the savers were killed during the probe, the archive was paused for 1 s, and two newcomers came. When the honest savers returned with their disks, they were dropped and loaded the forged line, and `status` said `healthy`.

**Cause.** Nobody is left who could check those bytes.

**Tests.** `TestAnArchivesFirstStateIsNoneThatNobodyCanCheckAnyMore` is expected to fail.

**What failed.** To let every such file go passes that test, and fails `TestAnArchiveThatIsTooLateEachTimeStillGetsAStateNowAndThen`. To the conductor, an archive that was silent during a fetch looks like one that is a few quick steps away,
and that one would never get a state. To tell them apart takes a new field in its report. In the second case the file is already counted as a copy, and is most likely true, so to drop it could lose a backup's only state.

## The fix

[Checkpoints that the ledger names](../130-checkpoints-that-the-ledger-names.md) have replaced all of the above. An archive exports only files that the ledger names, and those were compared before.

**Tests**, in place of those above: `TestAPauseOfTheHonestSaversLetsNoForgeryThrough`.
