# A trainer that slowed down amid a step left a pipeline's stages with different microbatches

**Fixed.** WRONG

**Found by** a tester of [the fix for a paused machine](paused-machine-splits-the-stages.md), on real processes.

**How it showed.** A first-stage trainer was stopped for 2 s again and again, or its tasks came to take 2 s. The step committed with 68 microbatches in its stage and 94 in the next, and nobody was dropped.

**Cause.** The microbatches were ended while backward passes waited for that trainer. Its peer owned up to that only if a single task had taken half a deadline. So the conductor saw the weights differ, found nobody to blame, and let the step commit.

**Fix.** A peer whose backward passes are left undone, and which later stages have counted, names itself as the place of the loss. The step then aborts as for any other.

**Tests.** `TestATrainerThatIsTooSlowForItsLastBackwardPassesIsReported`. In 1,500 simulated steps with one or two slowdowns, pauses, cuts or fallen links, 546 ended with different counts, and each of those was reported.

**Cost.** That step, and probation for the peer. In 2 of the 546 a sound peer named itself as well, as it had a backward pass waiting at that moment.

**What failed.** Nothing.
