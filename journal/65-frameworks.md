# Other people's training loops, and samples without repeats

## The problem

`transformers.Trainer` and Lightning rejected the wrapper, and accelerate worked only without its scheduler. The deeper
trouble is that a framework owns four things that a swarm must own, because a peer that catches up replays steps without
the framework: clipping, the scheduler, the count of steps, and loading a checkpoint.

## One wrapper, and thin adapters

| The framework wants to | Options | Chosen |
| --- | --- | --- |
| clip | Let it clip its own gradient, or clip the average. | The average. The other is a different algorithm, whose result depends on how the batch is split among peers. The limit is in the recipe. |
| step the scheduler | Patch its `step`, or hand the framework a stand-in. | A stand-in. A patch would land in the scheduler's `state_dict`, and so in the run's state. |
| load a checkpoint | Refuse, load it, or keep the run's state. | Keep the run's. Refusing would break accelerate, whose `prepare` saves and loads every optimizer. The seal finds weights that were loaded, so nothing is reloaded without need. |
| count steps | Let each peer count its own, or set the framework's counter. | Set it, so that `max_steps` ends everybody at the same step. |

For `Trainer` a callback comes too late: by `on_train_begin` a resume has changed the rate that the recipe records,
and accelerate has kept a reference to the unwrapped `step` for float16. So it is a subclass that wraps in
`create_optimizer`. It uses two private methods and two private counters, and Lightning's counter is not public either. The tests pin the versions.

## Dealing

| Option | |
| --- | --- |
| Each peer draws at random | It needs nothing, but after one epoch's worth 37% of the samples have not been seen. |
| A shard for each seat | Seats change, and a fast peer repeats its shard while a slow one has hardly begun. |
| **One counter in the ledger** | A peer takes the next places in an endless stream, and a keyed permutation turns a place into a sample. |

These were judged by argument. A deal doubles until it lasts 10 s, so 640 peers make at most 64 small writes a second,
whatever a sample costs. That load has not been measured. Samples that a departed peer held are skipped, not dealt again:
that would need a record of every deal, and a repeat is worse than a gap. The permutation is computed, since a table for
a billion samples would take 8 GB, and torch's generators differ between versions.

## What the comparison found

`python examples/frameworks.py` kills one of two peers, and adds a new one and one that resumes from an old checkpoint,
all with different batch sizes. The figure is the distance from one process, over the distance that training has come.

| | float32 | bfloat16, mixed |
| --- | --- | --- |
| `Trainer` | 1.6e-7 | 2.2e-3 |
| accelerate | 1.4e-7 | 1.8e-3 |
| Lightning | 1.4e-7 | 1.7e-3 |

We first ran it only in mixed precision, and all three passed. In float32 accelerate was 3.7e-3 away. After a resume the
last replayed average stayed in `.grad`, and a loop that clears gradients after its step added its next batch to that.
Rounding in bfloat16 is as large as this bug was, so the test now runs in float32.

Setting `global_step` was not enough either. `Trainer` divides the losses that it has summed by the steps since its last log,
so one that joined after step 6 logged a loss of 0.79 in place of 5.5.
