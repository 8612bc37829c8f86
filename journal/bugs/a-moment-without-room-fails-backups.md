# An archive's disk was full for 5 s, and every later backup failed

**Fixed.** PROMISE

**Found by** the author of [the fix that caused it](mending-fills-the-archive.md). A script on real processes then showed it.

**How it showed.** Behind a lone replica, another program filled the archive's disk for 5 s. The archive freed its way back, and `backup` failed from then on, as it had only one volunteer's word.
Nor could the archive let a newcomer check that word.

**Cause.** The way was not fetched again for an hour, as if the disk were too small for it. By then no peer has those results.

**Fix.** Once a write has failed, the archive watches its free space. When that has grown to the longest way back and three states for each stage, it fetches the way again at once.
A disk that is too small never has that room, and one that claimed to have it while writes failed, as under a quota, is not believed. Both still wait for the hour.

**Tests.** `TestAWayBackThatWasGivenUpIsFetchedAgainOnceTheDiskHasRoom`. On real processes the next backup succeeded within a second, also after two such spells, and after a restart amid one.

**Cost.** None.

**Limits.** The newer steps still come first on a full disk. If it stays full until the peers have let those results go, after 96 steps, the way is gone, and `backup` needs `--best-effort` until two volunteers have worked in that stage.
