# A peer that was back within the step left a pipeline's stages with different microbatches

**Fixed.** WRONG

**Found by** a tester of [the fix for a paused trainer](paused-trainer-splits-the-stages.md), on real processes.

**How it showed.** A later stage's machine was paused for 5 s, and the step committed with 73 microbatches of 96 in one stage and 89 in the next. A Ctrl-C that the script caught gave 8 and 16.
A path that was cut for over 10 s did the same. Nobody was dropped. Each average was a true mean of what its stage counted, as after a death.

**Cause.** After 4 s of silence, the stage before takes a peer for dead, and gives up the microbatches that are with it. It wakes, counts them, and is a member.
A trainer that is interrupted throws its gradient away, though other stages have counted its microbatches. No stage can take one out of its sum.

**Fix.** A peer reports the neighbour at which it first gave microbatches up, or that its trainer left amid them. When all stages' verdicts are in, and before the last goes to the barrier, the conductor compares their weights.
The step aborts if they differ, a member has reported such a loss, and no peer that had microbatches has died or is left out.
The interrupted trainer, or the peer that the conductor saw to be silent, is put on probation. If there is none, both ends of the path are, as either may lie.
If a whole stage is on probation, those with the least of it left now work. Otherwise a liar would get its microbatches back, and abort every step, as soon as an honest peer had paused.

**What lost.** To abort on a peer's word that it had slept. Of 24 simulated pauses of 3.4 or 3.6 s, none lost a microbatch, and 16 would have aborted. It did not see a cut path either.
To abort whenever the weights differ would abort every step for one key that hands in an odd weight, with nobody to blame.

**Tests.** `TestAStepAbortsIfItsStagesCountDifferentMicrobatches`, `TestAKeyThatAlwaysSpoilsTheBatchAbortsFewSteps` and `TestAPeerThatIsBackWithinTheStepLeavesAllStagesWithTheSameMicrobatches`.
The last was the marked one. It allowed different counts if a station gave the conductor cause to abort, and now knows the new cause, which must name the peer that was struck.

**Cost.** A new field, `Shift.lost_at`. Such a fault costs its step, and that peer gets no microbatches in the next two, or twice as many each time. A trainer that dies and is back within the step counts as interrupted.
The sound end of a bad path serves the same probation, and so does a neighbour whom a liar names. If a fault splits every step and its peers have no stand-ins, the run stops, and the receipts say why.
[One rule](../330-one-batch-for-all-stages.md) has since replaced this comparison, and its exception for deaths.
