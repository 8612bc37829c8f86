# Peers that died in earlier steps still vote

**Assumed.** PROMISE

**How it shows.** In the audit's `deaths`, `slow-deaths` and `target-deaths`, up to three of twelve peers die in each step, and are replaced. The sixth such step aborts, with "only 8 of 20 contributors". It costs only time.

**Found by** a model running the audit.

**Cause.** Only an abort strikes the silent off, so the deaths of eight steps add up.

**Tried, and taken back** (`2dc6f60f`). Two silent steps ended a vote. But silence is no evidence of death, so a timer lowered the quorum and caused commits. Letting a newcomer stand in for a silent voter did the same, and went with it.

**No fix is possible** that keeps that rule: the dead look like peers that are cut off. One abort is the price, whenever the silent of eight steps outnumber the other voters. A run that is restored with new volunteers pays it too.

**Tests.** `TestSilenceEndsAVoteOnlyAtAnAbort`, `TestANewcomerStandsInForNoVoter`.
