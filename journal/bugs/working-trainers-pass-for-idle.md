# A lagging stage whose trainers are at work skips its steps

**Fixed.** PROMISE

**Found by** a model testing [the rule for lagging stages](../365-steps-that-nobody-has-begun.md) from outside.

**How it showed.** 102 steps aborted with "no peers that could train", in a stage that computed for 28 s a step, and in one whose lone peer committed every 0.6 s.

**Cause.** Computing for over 20 s and a deadline passed for idling. And hand-ins were looked for only at a tick, by which a small round can be over.

**Fix.** Each step's end counts its hand-ins. A trainer idles only once it has also taken three times as long as it lately did, and its stage skips only after 5 minutes.

**Test.** `TestALaggingStageWhoseTrainersKeepTheirPaceSkipsNoStep`.

**Cost.** A stage that hangs is taken over that much later. A new leader does not know that pace, so a stage with steps of over 5 minutes [can skip once](lagging-stage-skips-steps.md) under it.
