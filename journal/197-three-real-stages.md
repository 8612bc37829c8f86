# Why three real stages are slow

## The problem

`examples/real_stages.py` took 28 to 31 s a step on loopback, where the passes need 10 and the aim is 12. The plan named the peers' links as the limit.

## What was found

**A third of it was the machine's load.** On an idle one, with [the quicker seal](142-a-step-at-real-size.md), a step takes 18 to 20 s:

| Part of a middle stage's step | Seconds |
| --- | --- |
| The passes | 10 |
| The trainer's thread around them, 6 ms a microbatch. With no other thread it is 1.2 ms. | 1.2 |
| Applying the result, the look-ahead, and other copies and checks, all on a CPU | 3 |
| Waiting for tasks | 4.5 |
| The round, beside all that | 7.7 |

So on CPUs no scheduling can bring it under 14 s. The 4.5 s are not explained.

**The links looked slow because of a lock.** While a peer reduced a round, its pump took the peer's lock again at once after each chunk. Go hands a lock to a starved waiter after a millisecond,
which lets in one frame of 16 kB. On the busy machine the middle station's belief about its link fell from 200 to 18 MB/s in each round.

## What was tried

| Change | By itself |
| --- | --- |
| The pump yields after each chunk while microbatches flow | The belief stays near 50 MB/s or above on the busy machine. On the idle one, in three alternating runs, steps took 18.3 to 19.1 s against 18.1 to 20.2, and rounds 0.3 s more. **That is no gain**, so it was a wrong guess at the main cause. |
| The peer decodes a task while the trainer reads the one before, and gives half as many more tasks ahead | Not measured on an idle machine. At a load of about 50, steps took 18 and 24 s, of which the round was 15. |

## Left to try

- The dealer's window counts a microbatch's passes and links, but not its coding or its wait for a check of the weights.
- Those checks read 650 MB about once a microbatch in each of three trainers, which share one memory with the coders.
- A station stops probing once its link is believed to take under 0.7 of a microbatch's time.
