# An honest member that was alone is refused as absurd once its partner falters

**Fixed.** PROMISE

**Found by** a model testing plain averages and the PyTorch wrapper from outside.

**How it shows.** A founder's first gradient is 1e-4 of its later ones, which was arranged by hand. It commits 30 steps alone, and two with a like partner. If that one is then killed or has a NaN, the step aborts, and the founder's norm is called absurd. If the partner's script ends and its peer stays, eight steps abort. No average is wrong, and nobody was suspended.

**Cause.** Since `132a38e7`, the fix of [a worse bug](a-refused-peer-left-alone-blunts-the-rule.md), a lone member that is over 1,000 times the usual scale never raises it. Two members only double it in each step. A voter that brings nothing stands for the stale scale, and the lower median sides with it.

**Fix.** [Until three members have borne a scale out](../561-a-scale-is-borne-out.md), two that agree raise it at once to what the founder has long had.

**Test.** `TestALoneMembersTrueScaleBecomesUsual`.
