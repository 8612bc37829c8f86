# A change of weights that is undone within a task taints a pipeline

**Open.** WRONG

**Found by** a model reading [the project's records](changed-replica-dies-unchecked.md) (K40).

**How it shows.** The weights are checked before an output leaves, and are right again by then. Buffers outside the state are never checked.

**Why it stays.** A pass that changes a weight and puts it back computes what one process would, and is allowed. Only another thread's write, or the hardware's, is a fault. Version counters cannot tell those from the pass's own, and miss `.data` and the hardware. Only a second computation of every pass would find them, at twice the work. That was judged by reading, and not built.

**Test.** `test_an_output_of_weights_that_were_changed_and_put_back_is_held` is expected to fail.
