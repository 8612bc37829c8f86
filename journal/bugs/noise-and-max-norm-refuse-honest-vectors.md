# With a bound on the noise, clipped gradients were refused as too large

**Fixed.** HANG

**Found by** a model testing the core from outside.

**How it showed.** With `--noise 0.05 --max-norm 1`, gradients of norm 0.999 in narrow, unlike rows were refused, and 8 of 8 steps aborted.

**Cause.** The norm of the decoded parts was judged first, with slack for three times the nominal noise. Such rows have 40 times.

**Fix.** The noise is brought within its bound first. The error that a member has told is then taken off its squares.

**Test.** `TestVectorsThatAreHardToCodeAreNotTakenToBeOverTheBoundOnNorms`.

**Cost.** A liar can exceed the bound on norms by what the bound on the noise allows it as error.
