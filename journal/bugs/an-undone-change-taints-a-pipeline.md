# A change of weights that is undone within a task taints a pipeline

**Open.** WRONG

**Found by** a model reading [the project's records](changed-replica-dies-unchecked.md) (K40).

**How it shows.** The weights are checked before an output leaves, and are right again by then. Buffers outside the state are never checked.

**Not tried yet.** Compare the tensors' version counters too. Writes through `.data` would still need a second pass.

**Test.** `test_an_output_of_weights_that_were_changed_and_put_back_is_held` is expected to fail.
