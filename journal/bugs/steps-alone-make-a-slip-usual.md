# Steps in which one peer has all the microbatches make its slip usual

**Fixed.** WRONG

**Found by** `scripts/checks/bad_volunteers.py attacks --peers 6 --stages 2 --steps 300`, with the default sharing.

**How it showed.** A gradient times -10 was never suspended, and the run ended at a loss of 4.50 in place of 2.43.

**Cause.** A quick peer often has all of a step's microbatches. Nothing judged its gradient then, yet that became the stage's usual size, and its alarms faded.

**Fix.** Such a step makes nothing usual, and clears nobody. A peer with two alarms is held against the last size that was compared. To hold anybody against that would suspend an honest peer for a true spike.

In three runs the peer was then out within 8, 21 and 27 steps, and the loss ended 0.4%, 7.1% and 0.7% too high. [Its steps alone before the second alarm still count](attacks-that-look-like-honest-work.md).

**Test.** `TestStepsAloneDoNotMakeASlipUsual`.

**Cost.** None seen: an honest pipeline with a spike lost no gradient in 300 steps.
