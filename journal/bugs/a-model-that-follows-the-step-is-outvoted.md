# A model that follows the step had its trainers outvoted

**Fixed.** CRASH

**Found by** a model testing the clients from outside.

**How it showed.** With LayerDrop seeded by the step, honest trainers ended with `FalseGradient`.

**Cause.** Later steps' answers convicted, and a trainer that waited never answered again.

**Fix.** [Only answers of one step convict](../1060-a-model-may-follow-the-step.md), and a model that keeps changing is not judged.

**Test.** `TestNobodyIsStoppedOrKeptWaitingByAModelThatFollowsTheStep` and `test_a_trainer_that_waits_follows_the_run_and_answers_in_later_steps`.

**Cost.** A bent trainer waits some seconds longer before it stops.
