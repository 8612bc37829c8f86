# The probe cannot judge some models

**Open.** WRONG

**Found by** a model measuring [calmer weights](../1061-calm-weights.md).

**How it shows.** A halved gradient passes for a ResNet-50 with batch norms over four samples. Any bend passes in a stage whose model [keeps changing with the step](../1060-a-model-may-follow-the-step.md). The trainer warns of the first, and the leader of the second.

**Cause.** The first is chaotic at made-up weights of all four sizes, so its margins exceed its tensors. In the second, answers of two steps say nothing of each other.

**Not fixed.** Narrower margins would stop honest trainers in 16 bits, which were 0.48 of them away. Answers of one step would do for the second, but with overlap two honest scripts may see other steps in one step's work.

`test_a_deep_stack_of_batch_norms_shows_a_halved_gradient` is expected to fail.
