# A short pause of the sound peers lets a refused one commit alone

**Fixed.** WRONG

**Found by** a model testing [the fix for a lone absurd gradient](an-absurd-one-of-two-commits.md) from outside.

**How it showed.** One peer of five has absurd gradients, and the other four are paused for 12 s of a deadline of two minutes. Two steps aborted at once, and the absurd one then committed 16 alone.

**Cause.** Its gradient was left out as soon as the others were dropped. A step with no member aborted without waiting for its deadline, and an abort ends the votes of the silent. A NaN did the same.

**Fix.** Outside a pipeline, such a step waits for its deadline like any that falls short, unless most voters' inputs are refused.

**Test.** `TestAStepWithOnlyARefusedInputWaitsForTheOtherVoters`. Pauses of 12 s and 30 s now cost no step on real processes.

**Cost.** If the others are dead, the abort comes at the deadline. A peer that is then alone sets the scale, as ever.
