# When two computations of a state agree

**Problem.** A checkpoint is one key's file, signed by a second that has computed the same step. Machines round differently, so equal digests
cannot be demanded, and whatever is allowed for rounding is also allowed to a liar. The old probe compared 16 random sums for each kind of tensor,
within 3e-5 of the whole kind, or 0.1 with 16 bits. A small tensor could hide in a large one's allowance, and any tensor of one dimension with an unusual name was not compared at all.

**Chosen.** The checker has both files, so it compares them value by value ([`agreement`](../internal/storage/agreement)).

| What | May differ by |
| --- | --- |
| Frozen tensors, integers, names, types, shapes | nothing |
| Numbers in the metadata | the eighth digit |
| Running statistics | anything finite |
| Any other tensor, in root mean square | half of what the last step moved it, or the floor |
| One of its values | 8 times that. None may be negative if the checker has none, as Adam takes a root. |

The floor is 4e-6 of the tensor in float32, 2e-3 in float16 and 1.6e-2 in bfloat16. It is 8 times that for a tensor whose move the trainer has not given.
It reads 640 MB/s on one core of a busy machine (`BenchmarkCompare`), so 3 s for a stage of the real job, whose fetch takes 16 s at 1 Gbit/s.

**How far a step moves a tensor.** Only the trainer knows.

| Option | Why not |
| --- | --- |
| The peer compares its saves of two steps in a row | Twice the writes |
| The distance from the last checkpoint, over the steps between | Steps partly cancel, so it is too strict by an unknown factor. A joiner may lack that file. |
| A field of the `save` request | The peer would have to store it beside the file, and 50,000 tensors outgrow a request's line |
| **1,024 sampled values of each tensor, before and after an update that is to be saved, in the file's metadata** | Chosen. Only the checker's own file is read for it, and a load drops it. |

At first `Part.save` wrote the moves too. A joiner's file then differed from a member's of the same state, which three tests noticed. Now only the peer's copy has them.

**Measured** with `scripts/experiments/agreement` (last in `9f8a26ab`), once: the examples' transformer, with the same gradients applied by plain and by fused kernels on one CPU,
at a cosine rate. Adafactor and Muon have no fused form, so on one CPU their replicas are equal, and show nothing.

| | Last of 4, 16, 32, 64, 128, 256 and 1,000 steps at which they agree |
| --- | --- |
| AdamW, and SGD with momentum, in float32 | 1,000 |
| AdamW in bfloat16, with a floor of 4e-3 | 4 |
| The same, with 1.6e-2 | 16 |

The first floor for bfloat16 was a wrong guess: half a unit in the last place. The plain kernel rounds the second moment after each of its operations, and the fused one once,
so they part steadily and not as a random walk. The floor is now just over the distance at which a sketch has a replica reload (0.0125).
Mixed kernels in bfloat16 still disagree beyond 16 steps, which costs replays and a shorter interval. Keep the weights and the optimizer in float32, and compute under autocast.

**Not measured.** A GPU against a CPU. Optimizers that keep a learnt number as a Python float, such as Prodigy, must agree on it to seven digits, which two kinds of machine may not.
