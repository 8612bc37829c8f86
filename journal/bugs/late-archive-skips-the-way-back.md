# An archive that was started late took a lone first volunteer's state without the results that check it

**Fixed.** WRONG

**Found by** a tester of [the fix that keeps those results](no-way-back-to-the-first-weights.md), on real processes.

**How it showed.** A stage's first volunteer trained alone, had a mishap in step 5, and went at step 45. The archive was started at step 30. The next volunteer was given the wrong state.

**Cause.** An empty archive began with results alone only beside a deposit. Otherwise it began with the state on offer, and never asked for what came before.

**Fix.** Where every trainer makes the first weights, it also begins so while the first state that it fetches is one replica's word, within 128 steps of the start. That state waits for the results as any other does, and no longer once nobody gives them or they have no room.
Where the ledger names the first weights, [it fetches those too](late-archive-lacks-the-first-weights.md).

**Test.** `TestAnArchiveThatStartsBesideALoneFirstReplicaTakesTheResultsThatCheckIt`.

**Cost.** Such an archive downloads up to 128 results before its first state counts. States of 256 MiB or more are exempt.
