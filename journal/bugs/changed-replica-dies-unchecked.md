# The other stages applied the microbatches of a replica whose weights changed amid them, if it died before it checked

**Fixed.** WRONG

**Found by** a tester of [the fix for such changes](weights-changed-amid-microbatches-taint-a-pipeline.md), on real processes.

**How it showed.** It takes two faults at one replica in one step. A weight was changed amid its microbatches, and its peer was then killed. In 3 of 3 runs the step committed, with a gradient that was off by 10 to 17 times its norm.

**Cause.** A replica checked its weights before and after a step's microbatches, and passed on what it computed in between. The sketch that it showed was of the true weights, and nobody else can know of the change.

**Fix.** It checks all its weights, frozen ones too, before each output leaves. After a change it gives its sum up, and [others compute those microbatches](../661-a-stage-that-repairs.md#weights-that-change-amid-a-step).
So nothing that is computed on changed weights reaches another stage, whenever it dies.

**What lost.** To abort for every replica that dies unchecked would abort nearly every step at 640 peers. To break the call off at the change left the step waiting for 6 s.
A first version never reached the error for weights that keep changing, as a hand-in of no microbatches cleared the count.

**Test.** Python: `test_nothing_that_changed_weights_have_computed_reaches_another_stage`, `test_nothing_counts_of_a_replica_whose_weights_change_amid_its_microbatches` and `test_a_stage_whose_weights_change_in_every_pass_ends_with_the_reason`.

**Cost.** Two fingerprints of the weights for each microbatch. For transformer layers of 50 million values on one core, that is 51 ms: 8% of the passes at 128 tokens, and 1.3% at 1,024. It was not measured on a GPU.

**Left.** A change that is undone within one task is not seen, nor is one to a buffer that is no part of the state.
