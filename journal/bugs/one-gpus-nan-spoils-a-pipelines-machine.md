# In a pipeline, one GPU's NaN spoils its machine's work

**Open.** PROMISE

**Found by** the author of [a fix](one-gpus-nan-spoils-its-machine.md).

**How it shows.** That fix does not cover pipelines.

A NaN in an activation or a loss costs only its microbatch. One that arises in a backward pass has the machine's contribution refused. [Its stage's other machines then compute its microbatches](../661-a-stage-that-repairs.md), so the step aborts only if there is none, or if the data causes the NaN.

**Why it stays.** By then the later stages have added that microbatch to their sums, and cannot take it out. Leaving it, or its GPU, out of this stage alone makes the stages' sets differ, which aborts the step just the same. The stage would have to be dealt that microbatch again.

**Tried.** A prototype read its sums after each backward pass, and on a NaN threw them away and asked for its step again, as a restarted trainer does. With one peer in each of two stages, the step still aborted: after a passing NaN, as the stages had counted 7 and 8 microbatches, and after a lasting one, as it came again. It would also read every gradient once for each microbatch.

Another kept each graph, and did a backward pass again before it was added. That mended a passing NaN, but not one that the data causes, such as a square root's at 0. And a compiled module refused to keep its graph.
What is left is for the stages that have added the microbatch to take it out, which no task can ask for.

**Test.** `test_a_nan_in_a_backward_pass_spoils_no_other_microbatch` is expected to fail.
