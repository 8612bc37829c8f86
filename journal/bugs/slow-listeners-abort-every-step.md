# Slow peers that never had a weight kept their votes, and every step aborted

**Fixed.** HANG

**Found by** a model testing [the votes of weightless founders](a-weight-of-zero-frees-a-quick-key.md) from outside. One trainer ran beside two evaluators that hand in a weight of 0, and take longer than the deadline. Steps 2 to 24 all aborted. No release had the bug.

**Cause.** Any late hand-in renewed a vote, though a punctual one renews it only with a weight.

**Fix.** A weight of 0 renews no vote, late or not.

**Test.** `TestLateHandInsWithoutWeightRenewNoVote`.

**Cost.** Founders that miss step 1 vote for eight steps, so such a run can still lose those.
