# Beside weightless founders, a second input after a NaN is ignored

**Fixed.** PROMISE

**Found by** a model handing in bad inputs, on real processes, while it tried [the fix for abstainers](abstainers-hold-a-refused-step-open.md). It is older than that fix.

**How it shows.** All of a trainer's partners are founders that never had a weight. Its input has a NaN, and it brings a sound one a second later. The step aborts all the same, in four runs of four, though it should have 3 s for that.

**Cause.** A member without weight has no parts to send, so it is safe at once. With all members safe, the round fixed its membership, before the lack of a quorum was noticed.

**Fix.** A round fixes no membership that has no weight.

**Test.** `TestASecondInputCountsBesideFoundersWithoutWeight`.
