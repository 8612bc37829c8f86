# A change of weights that is undone within a task taints a pipeline

**Open.** WRONG

**Found by** a model reading [the project's records](changed-replica-dies-unchecked.md) (K40).

**How it shows.** The weights are checked before an output leaves, and are right again by then. Buffers outside the state are never checked.

**Why it stays.** A pass that changes a weight and puts it back computes what one process would, and is allowed. Only another thread's write, or the hardware's, is a fault, and it leaves the same bits behind.
torch's version counters were probed as a trace of it. A swap through `.data` moves none, while a sound `Embedding` with `max_norm` moves its own in a pass that changes nothing. So a check of them would miss the one and refuse the other, and none was built. Only a second computation of every pass would find all, at twice the work.

**Test.** `test_an_output_of_weights_that_were_changed_and_put_back_is_held` is expected to fail.
