# Old results fill a small disk in a run without a state

**Open.** STUCK

**Found by** reading [the fix for runs with a state](bug-old-results-fill-a-small-disk.md).

**How it shows.** The trainers send no state, and a keeper has no `--disk-mb` and less room than 96 results or 2 GiB take. Its disk fills. If that is so for all, steps abort until the oldest results are 96 steps old, and `status` asks for room.

**Cause.** A full disk gives up only the results that a safe state contains.

**Why it stays.** Without a state, those results are the only way back for a trainer that has missed them, and it is promised 64 steps. A disk may be full for a minute, and for another reason.
To give them up then would lose for good what cannot be replaced, in order to save time. With `--disk-mb` the volunteer makes that choice.

**What failed.** Nothing was built.

**Test.** `TestOldResultsDoNotFillASmallDiskInARunWithoutAState` is expected to fail.
