# A view of one value, or a conjugate one, crashed a stage

**Fixed.** CRASH

**Found by** a model that compared a pipeline on real processes with one PyTorch process.

**How it showed.** A stage that passed on `tokens[:, 0]` raised "self.stride(-1) must be 1" at the first microbatch of one sample.

**Cause.** `contiguous()` keeps the stride of a single value, and a lazy conjugate.

**Fix.** `checkpoint.as_bytes` resolves both, for parcels, states and sketches.

**Test.** `test_a_view_is_passed_on_as_its_values`, in `test_odd_microbatches.py`.

**Cost.** None.
