# A paused trainer leaves a pipeline's stages with different microbatches

**Open.** WRONG

**Found by** a tester of the clients, on real processes.

**How it shows.** A trainer of the first stage was stopped for 12 s, with a deadline of 8. That step committed with 8 to 10 microbatches in its stage and 16 in the next, and dropped nobody.
Each average is a true mean of what its stage counted, as after a death, and the receipts' weights show it.

**Cause.** After one patience the dealer gives up the microbatches that wait at that trainer, which later stages have already added to their gradients. It wakes in time to hand in the rest.

**What was weighed.** Nothing was built. To wait for it lets a hung trainer hold every step. To drop it loses more microbatches. A later stage cannot take one out of its sum.
That leaves aborting a step whose stages' weights differ though nobody is dropped, which would also abort for each activation that does not fit, and for each key that swallows one.

**Test.** `TestATrainerThatIsPausedLeavesAllStagesWithTheSameMicrobatches` is expected to fail.
