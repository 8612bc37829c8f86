# After an abort, each peer gathered the whole global batch

**Fixed.** WRONG

**Found by** a model that compared real trainers and peers with one PyTorch process.

**How it showed.** Among four peers with `global_batch=800`, the next step had 3,200 samples. So it was after a restart of all trainers.

**Cause.** A peer that had not counted forgot the pace, and waited for another to begin. Only in step 1 did it share the target out.

**Fix.** It keeps the span, or reads it from the last average that it has applied, and computes for no longer. With none, it takes an equal share.

**Test.** `test_the_global_batch_outlives_an_abort`, in `test_slow_lines.py`. The one after it has the restart.

**Cost.** A fast newcomer that loads the very last step's checkpoint has no span, and may start one round's deadline early.
