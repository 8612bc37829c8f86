# Activations in shared memory

**Problem.** A middle stage's microbatch of 2,048 tokens by 2,048 values crosses between peer and trainer four times, as 67 MB of float32. Each crossing of the socket is two copies and many wake-ups.
The aim was that a microbatch costs its trainer at most 5 ms beside its passes.

## The choice: the trainer lends rooms

| Tried on paper | Why not |
| --- | --- |
| A ring that the peer manages, with an input good until its answer | On a CPU a graph keeps its input until the backward pass, so each would be copied again. A tensor that outlived its slot would be a silent wrong answer |
| An answer's room carries the next input | The first stage makes hundreds of outputs before it has an input, and each would take a room |
| The peer reads and writes the file, and does not map it | A copy for each crossing stays |

So the trainer owns the memory, and [lends the peer rooms](../docs/local-api.md#shared-memory), into which it decodes. In Python a room is freed only when the last tensor on it is.
Whatever finds no room crosses the socket as before, so a client or a peer that knows nothing of this needs nothing. A task's `bytes` still counts what follows its line, and the sandbox's gatehouse is unchanged.

- The peer maps only a `memfd` that is sealed against shrinking. Otherwise confined code could end it with a bus error.
- A peer that was hung up on may still write. Those rooms are never used again.
- Twelve rooms are always lent, and the last is used first, so the others take no memory. The peer's resident memory now shows those that were used: 1.2 GB at most at true size, where it had 0.76.

The peer also decodes up to three inputs at once. One core takes 26 ms for a microbatch's two, and a line of 1 Gbit/s carries one each 25.

## Measured

`scripts/benchmarks/microbatch_cost.py`, on a CPU, in milliseconds of processor time for a microbatch. One build ran in turn with and without the memory, at a load of 60 to 100, with one thread for torch and next to no weights.

| | Socket | Shared | With 8 tokens, once |
| --- | --- | --- | --- |
| The script's thread, beside its passes | 22.7, 21.3, 24.0 | 21.7, 24.6, 19.2 | 3.4 |
| The trainer's other threads | 26.9, 22.1, 27.7 | 15.7, 16.8, 15.5 | 3.2 |
| The peer | 108, 94, 107 | 96, 97, 88 | 2.5 |

Before outputs got [a sketch](740-a-repeated-pass-proves-itself.md), the script's thread took 8.4.

**On a CPU the aim is missed.** What is left are readings of the tensors: for NaNs, for the guard's size, for that sketch, and one copy of each output.
A GPU does all but the copy, and by its bandwidth in under 1 ms, which would leave the script's thread near the 3.4 ms of the last column. **That is not measured.**

## Not done

- The rooms are not pinned, so CUDA copies inputs through its own buffer, and outputs take one copy on the host. To register them needs a GPU to try it on.
- Several GPUs of one machine still use the socket, as their one request has no memory that all of them see. So do macOS and Windows.
