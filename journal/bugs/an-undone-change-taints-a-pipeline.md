# A change of weights that is undone within a task taints a pipeline

**Assumed.** WRONG

**Found by** a model reading [the project's records](changed-replica-dies-unchecked.md) (K40).

**How it shows.** The weights are checked before an output leaves, and are right again by then. Buffers outside the state are never checked.

**Why it stays.** A pass that changes a weight and puts it back computes what one process would, and is allowed. Only another thread's write, or the hardware's, is a fault, and it leaves the same bits behind.

**Tried.** A prototype compared torch's version counters, but for those that a first pass moves. Of five ways to change a model and put it back, it saw only `load_state_dict`. It missed `.data.copy_`, `vector_to_parameters`, and PEFT's `merge_adapter` and `disable_adapter`. And it took a sound layer that clamps its weight for some inputs only for a fault.

A second prototype computed on private copies of the weights. That stopped a thread which holds the parameters, but not one that takes them from the module, as `model.parameters()` does: the script's own `forward` must find the copies there. It also doubles the weights' memory.

**Why no check is enough.** The script's threads share the passes' memory. One that writes just as a pass computes, and puts the bits back before the next check, passes any number of checks, and makes a second computation agree. That would still catch most accidents, at twice the work in every pipeline, and was not built.

**No fix is possible:** [the two histories](../573-what-a-wrapper-cannot-see.md#a-change-that-is-undone-no-fix-is-possible).
