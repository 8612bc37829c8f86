# The pause for wrong weights can name too late a step, or not come

**Open.** WRONG

**Found by** [the storms](../710-the-storms-of-the-new-step.md): `state` 72009, with two peers.

**How it shows.** A lone member made steps 48 to 90 on wrong weights. Two machines replayed them, and the run paused, [as it should](../623-steps-on-wrong-weights.md).
But `status` named step 83, and `rewind --to 82`, which would have kept 35 such steps.

**Cause.** `noteBase` compares a receipt only with a sketch that the trainer has shown of the state before. In a replay that is one that it saves, here step 82's, unless it sends a sketch with each `catch_up`.
The manual did not ask for that, and the Python package does it only in an archive. By the same reading, no pause comes if no wrong step follows a save.

**Fix.** Not made. Trainers should send the sketch with each `catch_up` of a replay: when the storms' did, in seed 72019, the pause named the first wrong step. That also has them vote beside a lone member, so it needs the whole suite. `status` now says that earlier steps may be wrong too.

**Test.** None.
