# Old results fill a small disk in a run without a state

**Fixed.** STUCK

**Found by** reading [the fix for runs with a state](old-results-fill-a-small-disk.md).

**How it shows.** The trainers send no state, and a keeper has no `--disk-mb` and less room than 96 results or 2 GiB take. Its disk fills. If that is so for all, steps abort until the oldest results are 96 steps old, and `status` asks for room.

**Cause.** A full disk gives up only the results that a safe state contains.

**Why it stayed.** Without a state, those results are the only way back for a trainer that has missed them, and it is promised 64 steps. A disk may be full for a minute, and for another reason.
To give them up then would lose for good what cannot be replaced, in order to save time. With `--disk-mb` the volunteer makes that choice.

**What failed.** A full disk was made to give up its oldest results, as in a run with a state. This bug's test passed, but the result that an unconfirmed member was owed went too.
Sparing what is owed kept that one, and the test still passed. It was not kept either: only a member that a receipt counted is owed anything. A trainer that was dropped, or joins late, needs the same results, and no keeper knows of them all.

**Fix.** The receipts name every trainer, counted or dropped. A keeper notes the last result that each is known to have had, and a full disk gives up only those that all have had.

**What is left.** The disk still fills while a trainer is away, in a stage whose receipts come as excerpts, and while it has results of an earlier life. A trainer that joins late without a state may be told `gone` sooner.

**Test.** `TestOldResultsDoNotFillASmallDiskInARunWithoutAState`, `TestAFullDiskKeepsWhatADroppedTrainerWithoutAStateNeeds`.
