# A paused trainer left a pipeline's stages with different microbatches

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** A trainer of the first stage was stopped for 12 s, with a deadline of 8. That step committed with 8 to 10 microbatches in its stage and 16 in the next, and dropped nobody.

**Cause.** After one patience the dealer gives up the microbatches that wait at that trainer, which later stages have already added to their gradients. It wakes in time to hand in the rest.

**Fix.** If the microbatches end while backward passes wait for a trainer, its peer reports the longest task that took over four times the usual. If that is over half a deadline, and the peer is a member, the step aborts in every stage.
The key is put on probation, as a diverged one is, so it cannot abort step after step while its stage has anybody else.

**What lost.** To wait for it lets a hung trainer hold every step. To drop it loses more microbatches. A later stage cannot take one out of its sum.
To abort whenever the stages' weights differ would abort every step for one bad path, or for one key that swallows a microbatch, with nobody to blame.

**Tests.** `TestAStepAbortsIfAMembersTrainerStoodStillUntilItsMicrobatchesWereEnded`, `TestAKeyThatAlwaysClaimsToHaveStoodStillAbortsFewSteps` and
`TestATrainerWhosePauseLeavesTheStagesWithDifferentMicrobatchesIsReported`. The last replaces a marked test that demanded equal counts of the stations, which no fix can give.

**Cost.** A new field, `Shift.stood_still_s`. Such a pause costs its step, and the trainer gets no microbatches in the next two, or twice as many each time.
A stage's only trainer that stands still so in every step stops the run, and the receipts say why.

**Attacked** by somebody else: a paused machine and an interrupted trainer [still split the stages, which is now fixed](paused-machine-splits-the-stages.md).

**The replaced test was checked** by somebody who did not write it. For the old test's fault, the new ones together are as strict: one fails if the peer does not report, and another if the conductor does not abort.
None of them demands equal counts after any other fault. The tests of that later fix do.
