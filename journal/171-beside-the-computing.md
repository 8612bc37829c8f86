# A stage's thread only computes

## The problem

A middle stage of the real job computes for 50 ms a microbatch. In series with that, its thread spent 137 ms on the activations, and made 132 blocking copies for two fingerprints of the weights.
And an early stage computed every forward pass beyond the eighth twice, however much memory was free.

## The design

Each `pipeline` request has a thread that receives and one that sends. The peer decodes and codes in its own.

- **Receiving** reads into one buffer, and the tensors are views of it. The safetensors library copies, with the interpreter's lock held.
- **A module gets its input's own memory**, through a function that lets it work in place. Only a pass that will be computed again gets a copy.
- **The sender checks the weights** before any output leaves, as before. One reading serves all the passes that have ended, so a slow check costs latency, and little rate.
  A pass may change a weight and put it back, so a mismatch is looked at again between two passes.
- **The peer gives tasks ahead**: one more than the time beside the pass over the time of the pass. More would keep microbatches from quicker peers.
- **Graphs are kept** beyond eight while a quarter of the GPU or half of the host is free, after a reserve of four times the weights.

## What was tried

These are of `examples/real_stages.py`, once each, on a machine whose 32 threads were all busy with other work.

| | Parameters | Microbatches a second, of 20 |
| --- | --- | --- |
| Threads and tasks ahead | 10M | 10 to 14 |
| And the peer borrows cores, and the socket has larger buffers | 10M | 16 to 18 |
| The same | 162M | 11 to 12 |
| And the last stage works ahead, but at a load of 160 to 220, where the others had 40 to 70 | 162M | 7 to 9 |

- The socket looked like the bottleneck, at 33 ms to send 17 MB. Shared memory was about to replace it. But alone, a socket moves that in 4 ms, and a file in memory in 9. The peer's one core was the cause.
- A last stage with tasks ahead would hold several graphs with logits. So it at first took one task at a time unless memory was spare, and then waited 53 ms for every check.
  It now puts a forward pass off until its backward pass, if it holds a graph already. Nobody waits for that output.
- Laying a parcel out took 0.9 ms a microbatch, and reading the host's free memory up to 2. The first is now cached by shape, and the second for a quarter of a second.

## What is missed

The aim of 20 microbatches a second and a step of 12 s is not shown. In the last run a step of 200 took 28 to 31 s, and its round alone 12 to 22. The load hides what the last change gains.
The plan named the peers' links as the limit, on loopback, so the station's estimate of its link is the next thing to look at on an idle machine. The code for CUDA streams has never run.
