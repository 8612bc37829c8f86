# GPUs' numbers were read in another order than CUDA's

**Fixed.** PROMISE

**Found by** a model testing `volunteer` from outside. `0,1` became the UUIDs of the first two slots.

**Cause.** `nvidia-smi` counts by slots, and CUDA the fastest first.

**Fix.** Trainers get the volunteer's own words. For the memory, the largest is taken for the fastest.

**Test.** `TestATrainerSeesJustWhatWasChosen`.

Only a stand-in for `nvidia-smi` was tried.
