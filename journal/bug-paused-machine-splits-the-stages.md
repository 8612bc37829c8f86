# A peer that is back within the step leaves a pipeline's stages with different microbatches

**Open.** WRONG

**Found by** a tester of [the fix for a paused trainer](bug-paused-trainer-splits-the-stages.md), on real processes.

**How it shows.** A later stage's machine was paused for 5 s, and the step committed with 73 microbatches of 96 in one stage and 89 in the next. A Ctrl-C that the script caught gave 8 and 16.
A path that is cut for over 10 s does the same. Nobody is dropped. Each average is a true mean of what its stage counted, as after a death, and the receipts' weights show it.

**Cause.** After 4 s of silence, the stage before takes a peer for dead, and gives up the microbatches that are with it. It wakes, counts them, and is a member.
A trainer that is interrupted throws its gradient away, though other stages have counted its microbatches. No stage can take one out of its sum.

**What was tried.** A peer reported a standstill if it had slept for over 3.3 s with a neighbour's microbatches, or if its trainer had left in mid-step with work done. That aborts the step, and puts the key on probation.
On real processes, 2 of 2 pauses and 3 of 3 interrupts then aborted. It was not kept:
- A peer cannot tell whether it was given up. Of 24 simulated pauses of 3.4 or 3.6 s, none lost a microbatch, and 16 would have aborted.
- Nor can it tell an interrupt from a trainer that dies and is started again. A death must not abort a step: at 640 peers nearly every step has one. One volunteer's pause would cost them all the step, to save a few microbatches' difference.
- The cut path still split the stages (185 and 197), with nobody to blame.

**Left to try.** Abort at the barrier, only if the weights differ, no stage has dropped anybody, and a member owns up to such a fault. The barrier would need that word, and a way to pass a sentence.

**Test.** `TestAPeerThatIsBackWithinTheStepLeavesAllStagesWithTheSameMicrobatches` is expected to fail, for each of the three faults.
