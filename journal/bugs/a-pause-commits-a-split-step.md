# A pause of 4.5 s committed 37 microbatches in one stage, and 17 in the next

**Fixed.** WRONG

**Found by** a model testing the core from outside.

**How it showed.** A fast peer was paused after its only stage-mate had been released to upload (K22, W4).

**Cause.** The released peer counted as a stand-in, so the paused one was barred, and nothing could be dealt again. Any bar, death or refusal then switched the comparison of the stages off.

**Fix.** A released peer stands in for nobody, and nothing excuses a difference. See [the rule](../330-one-batch-for-all-stages.md).

**Tests.** `TestAStepAbortsIfItsStagesCountDifferentMicrobatches`, `TestAReleasedPeerStandsInForNobody`, and the simulator's judge.

**Cost.** The step waits for the paused peer, up to a deadline.
