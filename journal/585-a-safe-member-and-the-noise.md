# 585. A safe member cannot be promised beside a bound on the noise

**Problem.** Promise 1 once said, with no exception: "A member that dies once its data is on two other machines stays in the average." `7c312955` added one for `--noise`. Should that be taken back?

**No: the old sentence was false** for such a run, whatever the code does. `--noise` *N* also promises that a committed average's squared error is at most *N* times its squared norm.

**Assumed:** parts travel with some error, which is the point of `--noise`, and members hand in at different times.

1. A hands in *a*, with weight 1. Its parts, *a* + *e* with *e* not 0, reach two machines. Then A dies, and *a* is gone: the parts fit many vectors.
2. B hands in -*a* + *d*, with weight 1, where |*d*|² < |*e*|² / *N*.
3. The true average is *d* / 2. Even if B and the result lose nothing, the best that can be made of what is left is (*d* + *e*) / 2, whose noise is |*e*|² / |*d*|² > *N*.

Up to the end of 1, this is the same as a history in which B hands in *a*. So no choice of A's precision avoids it, short of no loss in every step.
The step can break the bound, drop A, or abort. An abort does not keep A in an average either, and costs the others their step.

It drops A, because the receipt shows a drop, and nothing would show the noise. It does so only if A's told error is over the bound, or was never told. A lossless run and one with `--target` keep the old sentence whole.

The marked test demanded the impossible. Its successor, on the same script, demands that the step commits with only that member dropped, and named in the receipt. `TestADeadMemberCountsOnlyIfItHasToldItsError` still demands that one with a usual error stays.

[A second reader](603-attacking-the-arguments.md) found that the argument holds.
