# Peers that died in earlier steps still vote

**Fixed.** PROMISE

**How it shows.** In the audit's `deaths`, `slow-deaths` and `target-deaths`, up to three of twelve peers die in each step, and are replaced. The sixth such step aborts, with "only 8 of 20 contributors". It costs only time.

**Found by** a model running the audit.

**Cause.** Only an abort strikes the silent off, so the deaths of eight steps add up.

**Tried, and taken back** (`2dc6f60f`). Two silent steps ended a vote. But silence is no evidence of death, so a timer lowered the quorum and caused commits. Letting a newcomer stand in for a silent voter did the same, and went with it.

With neither, the three swarms aborted a step again.

**Fix.** A commit strikes off one silent voter for each voter that it gains. So the quorum never falls through silence, and does not grow while the dead are replaced. The three swarms and `noise-deaths` abort nothing.

**Tests.** `TestTheDeadOfEarlierStepsAbortNoLaterOne`, `TestANewVoterReplacesOneThatIsSilentAndNoOther`, `TestSilenceAloneEndsAVoteOnlyAtAnAbort`, `TestANewcomerStandsInForNoVoter`.

**Cost.** One step aborts, [after 30 s](../801-waits-that-end.md#voters-that-have-gone-silent), if over half of the voters fall silent within eight steps and are not replaced, or are replaced all at once.
