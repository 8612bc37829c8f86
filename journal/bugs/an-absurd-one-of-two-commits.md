# In a stage of two, an absurd gradient commits beside a NaN

**Fixed.** WRONG

**Found by** a model testing [weights of 0](a-weight-of-zero-frees-a-quick-key.md) from outside.

**How it shows.** One trainer has a NaN, and the other a norm of 3e9, where 32 is usual. The step commits with that one alone.

**Cause.** One of two is half, and a refused input adds nothing to the medians. So the absurd gradient is its own measure. A dead or late partner should do the same.

**Fix.** Every voter that shows no scale stands for the usual one.

**Test.** `TestAnAbsurdGradientIsLeftOutBesideARefusedOne`.

**Cost.** A true rise of over 1,000 times is left out while half of the voters are away.
