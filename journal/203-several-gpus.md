# Several GPUs under one name, and trainers in containers

## The problem

A peer served one trainer. A machine with four GPUs needed four peers, which uploaded four gradients and downloaded four results over one line. The line is what limits a run.

## The options

| | Why not |
| --- | --- |
| One process, with a thread and a copy of the weights for each GPU | The script's own loop does a data-parallel trainer's passes, so every script would change. The threads would share Python's lock, and every check of the weights would need a second form. |
| `torch.distributed`, with rank 0 at the peer | Loads, replays and tasks would all have to be passed on, in each wrapper and framework, and for Python alone. |
| A peer that knows several trainers | Its cores assume one state and one tally. |
| **A process for each GPU, and a *team* between them and the peer** | Each process holds the state and does the update, as in DDP. Activations cross one more socket. |

None of the first three was built. The team speaks the local API on both sides, so neither the Python package nor a core changed. The peer only learnt to give more tasks ahead.

## The rules

- `catch_up`, `average` and `pipeline` wait until every trainer has made the same call, and are then made once. Only the first trainer is asked to save. All else passes through.
- The peer sees one sketch, so the team compares the others with it. If they differ, no gradient counts and all load a state: with two GPUs nothing here says which is right.
- If the trainers wait in different calls, one has lost its state. All are then told `stale`, and all load. Letting that one catch up alone was the first idea, but the two can overtake each other for ever while the run goes on.
- A forward pass goes to the trainer that will have worked least in this step. Choosing the one that would finish first would starve a GPU whose first pass was slow.

A hung trainer holds up its machine, which the run then leaves out as it would any other.

## Memory

The peer asks `nvidia-smi`. The trainer would know better, but it builds its stage only once the peer is placed. The sum that is held against the GPU's memory leaves activations out,
so it turns away only what cannot fit at all. A CPU trainer on a machine with a small GPU needs `--stage-memory-mb`, and the log says so.

## Containers

An input was named as `/proc/PID/fd/N`, which means nothing in another PID namespace. The peer could have asked the socket for the caller's PID, but that fails between two containers.
So the descriptor travels with the request. That also ended an old trick, by which a trainer kept a descriptor's number taken in case a paused peer opened it late.

## Measured

Two stages on loopback, whose passes were sleeps of 40 and 80 ms, with activations of 262 kB: one trainer a stage did 40 microbatches in 5.4 s, and four did 160 in 5.5 to 5.8 s.
A global batch with overlap, and DiLoCo, each ended with equal weights on two machines of two trainers, of which one was killed. Coded activations of 16 MB passed too, with overlap, but were not timed.

Nothing here has run on a GPU. The tests use a made-up `nvidia-smi`, and compare the weights with those of one process.
