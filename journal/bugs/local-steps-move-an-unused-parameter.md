# DiLoCo moved parameters that no local step had used

**Fixed.** WRONG

**Found by** a model that compared real trainers and peers with one PyTorch process.

**How it showed.** A layer moved by 0.23 in the 7 steps in which nobody had a gradient for it.

**Cause.** Its change of zeros counted as a gradient, so the outer momentum went on.

**Fix.** It has no gradient unless a local step had one for it, or moved it.

**Test.** `test_local_steps_leave_an_unused_parameter_alone`, in `test_odd_steps.py`.

**Cost.** None.
