# A kernel that ignores padding passed the probe

**Fixed.** WRONG

**Found by** a model testing the reworked probe from outside.

**How it showed.** A trainer whose attention ignored the mask, with gradients 157% off, counted unwarned.

**Cause.** [The fix for honest kernels](padding-outvotes-an-honest-kernel.md) took all padding out of the question.

**Fix.** An `attention_mask` keeps its padding, and outputs at padded places are left out. Each row's first place is unmasked too, for outputs of another layout.

**Test.** `test_a_kernel_that_ignores_padding_answers_otherwise`.

**Cost.** Padded places under a mask of another name [are judged again](derived-padding-outvotes-an-honest-kernel.md).
