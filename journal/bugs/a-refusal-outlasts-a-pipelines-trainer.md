# In a pipeline, a trainer with the right recipe got the refusal of the one before it

**Fixed.** STUCK

**Found by** the test of [the fix for upgraded trainers](an-upgrade-strands-a-run-with-enums.md).

**How it showed.** A script was refused, mended and started again on the same peer. It got the same `WrongRecipe`, until the peer was restarted.

**Cause.** A refused peer has no stage until a recipe is accepted, and `Stage` gave none until it had a stage.

**Fix.** A `Stage` that is refused before it has given a recipe gives that of stage 0, and asks again. Its own stage's is checked as it loads, as ever.

**Tests.** Python: `test_a_pipelines_peer_returns_with_the_first_trainer_that_has_the_right_recipe`.

**Cost.** Such a trainer builds stage 0 once.

**What failed.** Nothing.
