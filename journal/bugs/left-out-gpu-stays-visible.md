# A GPU that was left out stayed visible

**Fixed.** PROMISE

**Found by** a model testing `volunteer` from outside. With 2 and 24 GB, the script saw both.

**Cause.** An only trainer got no `CUDA_VISIBLE_DEVICES`.

**Fix.** It gets one if a GPU was left out.

**Test.** `TestATrainerSeesJustWhatWasChosen`.

Only a stand-in for `nvidia-smi` was tried.
