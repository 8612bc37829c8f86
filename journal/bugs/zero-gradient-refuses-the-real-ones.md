# Gradients of zeros had every real one refused as absurd

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** Half of a new run's gradients were zero, as with a hinge loss. The others were refused in 12 steps of 12, and the run committed zeros.

**Cause.** The wrappers' marks give such a gradient the norm 1e-18. Only exact zeros were left out of the stage's usual norm.

**Fix.** A norm below 2⁻⁴⁰ counts as zero.

**Test.** `TestAbsurd`.

**Cost.** None.
