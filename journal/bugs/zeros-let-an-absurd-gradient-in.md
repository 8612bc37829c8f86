# An absurd gradient commits beside gradients of zeros

**Fixed.** WRONG

**Found by** a model testing plain averages from outside.

**How it showed.** Four of five hand in zeros with their usual weight, and one a norm of 3e9, where 32 is usual. It counts in full.

**Cause.** Zeros add nothing to the median, so the absurd gradient was its own measure.

**Fix.** A voter with zeros stands for the usual norm, [like any that shows no scale](an-absurd-one-of-two-commits.md), and at the same cost.

**Test.** `TestAnAbsurdGradientIsLeftOutBesideZeros`.
