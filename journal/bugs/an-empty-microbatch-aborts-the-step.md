# One microbatch without labels, or with a NaN, spoilt its stage's whole gradient

**Fixed.** PROMISE

**Found by** a model that compared a pipeline on real processes with one PyTorch process.

**How it showed.** With a masked mean for a loss, 5 of 5 steps aborted, with the advice to use the weight of 0 that the script had used.

**Cause.** The last stage went back through 0/0 times 0, and added that to its sums. So it did for any loss that is not finite.

**Fix.** A microbatch is checked before it is added. One of weight 0 is done, and adds nothing. One whose loss is not finite is lost in every stage, with a warning.

**Test.** `test_one_bad_microbatch_is_left_out_of_every_stage`, in `test_odd_microbatches.py`.

**Cost.** None. A finite loss whose gradient is not finite still spoils its peer's hand-in, as to check each would take a copy of the sums.
