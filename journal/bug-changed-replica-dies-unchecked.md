# The other stages apply the microbatches of a replica whose weights change amid them, if it dies before it checks

**Open.** WRONG

**Found by** a tester of [the fix for such changes](bug-weights-changed-amid-microbatches-taint-a-pipeline.md), on real processes.

**How it shows.** It takes two faults at one replica in one step. A weight was changed amid its microbatches, and its peer was then killed. In 3 of 3 runs the step committed, with a gradient that was off by 10 to 17 times its norm.

**Cause.** A replica checks its weights before and after a step's microbatches, and passes on what it computes in between. The sketch that it showed was of the true weights, and nobody else can know of the change.

**What was weighed.** Nothing was built, for lack of time. To abort for every replica that dies unchecked would abort nearly every step at 640 peers.

**Left to try.** Check the weights before each task's output leaves. That costs a pass over them for each task, which has not been measured.

**Test.** `test_a_step_aborts_if_a_replica_whose_weights_changed_dies_before_it_checks` is expected to fail.
