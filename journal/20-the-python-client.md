# The Python client

**The problem.** A researcher's loop should become a swarm's in five lines, and work at the first try. The local API
already had all the operations. What it lacked was any defence against mistakes that give no error.

## Mistakes that give no error

| Mistake | What would happen | What is done |
| --- | --- | --- |
| Another model of the same size | Its gradient is averaged into the wrong places. | Refused, naming the peer and the tensor. |
| No common seed | Replicas apply the same updates to different weights. | Refused, by a digest of the first weights. |
| A common seed for the samples too | Every peer computes the same gradient. | A warning: the receipt has equal hand-ins. |
| A scheduler stepped by hand | A peer that replays missed steps uses other rates. | Refused; the wrapper steps it. |

The first two need somebody to know the right model. The organiser could give it to `init`, but then a run made without
is unprotected. The conductor could take a majority of the hand-ins, but two peers have none, and every report would
grow. So the first model that fits the run is stored in the ledger, in one transaction, and later ones are compared with
it. The price: whoever comes first can claim a stage, and only a new run undoes that.

We thought of having peers fetch the first weights from whoever came first, which would save the seed. If that peer died
before anyone had them, the run could never begin. Not built.

## Nothing left behind, and no endless wait

- **The input is a `memfd`**, named to the peer through `/proc`. A file in `/dev/shm` would outlive a killed trainer.
  It is reused: filling one with 50 MB takes 12 ms, and writing a new one 28.
- **The peer stops when its standard input ends** (`--tethered`). An orphan would be waited for, a whole deadline long.
  Linux's parent-death signal follows the thread and not the process, and macOS has none.
- **A round may take an hour, so silence proves nothing.** A waiting call asks for the status every 5 s on a second
  connection. A frozen peer is thus found in a minute, and the overall limit can be long.
- **Futures run on daemon threads.** Python joins an executor's threads at exit, so Ctrl-C would wait for the round.
- **Equal states are saved as equal bytes**, or a joiner would have one holder to fetch from. Pickle writes shared
  objects differently from equal ones, so the state is rebuilt first. It is loaded with `weights_only`.

## What it costs

`fast-16`, 50 MB as 100 tensors, on a 32-core machine that was busy with other work (load 50 to 100). A round lasts
until the last of 16 trainers has the average in its tensors.

| | Median round, s | More |
| --- | --- | --- |
| The lab's Go trainers, in a run of their own (12 rounds) | 2.99 | |
| Python, in the run before (12 rounds) | 3.19 | 6.7% |
| The bare peer, taking turns with Python in one run (16 rounds) | 3.18 | |
| Python, in that run (16 rounds) | 3.28 | **3.3%** |

Two runs on that machine differ by as much as the client costs, so we made them take turns:
`swarmweave lab exec fast-16.yaml --out out/turns --swarm -- .venv/bin/python scripts/benchmarks/race.py swarmweave bare-peer --rounds 16`.
In the first Python run the time inside the client was about 65 ms a trainer, and about 100 ms for the slowest. One trainer
alone takes 28 ms: 12 to copy in, and 16 out. Reading into each tensor would save 5 ms, but only for float32 on the CPU.
The first round takes 0.5 s more, with the model's check and the first touch of the memory.

## The examples

A transformer of 234,368 parameters learns Python's own help text. `python examples/data_parallel.py --faults` has 8
peers of 50 to 400 Mbit/s with 1 to 8 samples each, two kills, a late join and the loss of the leading coordinator.
In 120 steps the held-out loss went from 5.68 to 2.48. The six replicas were byte-identical. One process that trained on
the receipts' batches, joined into one, ended within 3.7e-5 in every weight.

`python examples/pipeline.py --faults` has 4 stages of 2 replicas, and kills one at step 30 of 60. The loss went to 2.61.
Every stage's gradient was within 4.4e-7 of the uncut model's, relative to its norm, in the 59 steps that can be checked.
In the other, the dead replica took its list of microbatches with it.

**What a real model found.** The lab's stages cost the same, and a real model's do not, so a peer's timing mixes its
speed with its stage's cost. The planner moved peers by those timings, and left a stage to a single one. We then killed that one, and the run stood
still, asking for its disk. The rule that a stage lives on two sites said nothing where the swarm has one site. Now a
stage of one peer is a flaw anywhere, and the same command with `--placement planned` finishes. The planner still cannot
tell a slow stage from slow peers.

## Codecs and the loss

`python examples/data_parallel.py --steps 600 --codec C --seed S`; held-out loss, from 5.7:

| | Seed 0 | Seed 1 | Seed 2 | Worst against float32 | Furthest weight from the replay |
| --- | --- | --- | --- | --- | --- |
| `float32` | 1.5978 | 1.6084 | 1.5422 | | 0.00014 |
| `bfloat16` | 1.5974 | 1.6080 | 1.5422 | 0.00% | 0.058 |
| `int8` | 1.5958 | 1.6044 | 1.5448 | +0.17% | 0.15 |

The weights take another path, to the same loss: seeds differ by 4%. The replicas were byte-identical in all nine runs.
This is a small model and a short run. [The codecs' entry](22-codecs.md) has the time that they save.

Not tried: a GPU, macOS, a large model, and any torch but 2.16.
