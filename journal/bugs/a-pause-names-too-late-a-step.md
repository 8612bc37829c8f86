# The pause for wrong weights named too late a step

**Fixed.** WRONG

**Found by** [the storms](../710-the-storms-of-the-new-step.md): `state` 72009, with two peers.

**How it showed.** A lone member made steps 48 to 90 on wrong weights. Two machines replayed them, and the run paused. But `status` named step 83, and `rewind --to 82`, which would have kept 35 such steps.

**Cause and fix.** [A replay showed no sketches](../623-steps-on-wrong-weights.md#every-step-of-a-replay) but those of its saves.

**Test.** `test_a_replay_finds_the_first_step_that_a_lone_member_made_on_wrong_weights`.
