# A pipeline waited for ever on hung trainers, and said that it was healthy

**Fixed.** HANG

**Found by** the review of `394f3b0`.

**How it showed.** With one stage's trainers paused, a step had no outcome for as long as that lasted. `status` said `healthy`, or blamed a stage that was only waiting.

**Cause.** [Nothing ended the step](stage-without-trainers-stops-the-pipeline.md), [the dealer's patience grew with the hang](hung-trainer-stretches-patience.md), and `status` excused microbatches however long they took.

**Fix.** Those two are mended. When microbatches have stood still for a deadline, the dealer names the last stage in which no trainer answers, and `status` says `stalled`.
It no longer names a stage that only waits for another's round, or that aborted only because another did.

**Tests.** `TestTheDealerNamesTheStageThatHangs` and `TestAStalledPipelineNamesTheStageAtFault`.

**Cost.** None.

**Attacked** by somebody else: the dealer's test fails when it names no stage.
