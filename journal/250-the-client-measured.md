# The client, measured

## The problem

Most of the client's figures were of one run on a crowded machine, the ways in had been timed only to 30M parameters, and 4.5 s of a real stage's step had no explanation.

All below is of CPUs, at `79cc6e9a` or `296654ae`, which differ only in how a part lists its trained weights. "Idle" is an AMD EPYC of 32 cores that ran nothing else.

## The aims

| | Aim | Found | How |
| --- | --- | --- | --- |
| A middle stage's thread, beside a microbatch's passes | 5 ms | **8.6, 8.7, 9.2** | `examples/real_stages.py --steps 3`, three idle runs |
| A step of three real stages | 12 s | **16.8 to 19.0** | the same |
| Their microbatches a second | 20 | **11.2 to 11.4** | the same |
| A stage's memory beside the trainer's own | 1 GB | **1.24 to 1.34**: a vector of 0.65, and the peer | the same |
| `step()` at 369M, beside the round and the update | 4 copies | **24**: 1.57 s, where a copy takes 0.066 | `examples/real_size.py 369 cpu --steps 4`, one idle run |
| A peer's processor for a coded 5.4 GB | 12 s | **24 to 31**, median 25 | `scripts/benchmarks/coders/peer_time.py`, scaled from 200 MB, at `a65ce03b` and a load of up to 90 |

All are missed. The thread's time was 6 ms when [last measured](197-three-real-stages.md), and 7.6 today with two threads in place of four. The two commits were not timed in turn, so it is unknown whether the code has become slower.

## Where a real stage's step goes

A timeline of every task and every pause in all three trainers, of one run at a load of 30 to 50, shows two things that the sums had hidden.

- **The look-aheads come one after another.** A stage looks ahead when the next step's first task reaches it. In two steps of three, the stages' pauses of 0.5 to 1.2 s therefore stretched over 1.8 and 2.4 s.
  The microbatches under way fell from about 30 to under 10 at each turn of a step, and the pipeline had to fill again.
- **An answer waits 0.1 to 0.17 s for the check of the weights**, after a pass of 17 or 33 ms. Five such waits are 0.6 to 0.7 s of a microbatch's way round, which takes 1.9 s.
  With about 30 under way that allows 16 a second, and a trainer's queue often has only the task in hand.

Both are a CPU reading 650 MB. Neither was changed: a GPU's memory is ten or more times as quick, an earlier look-ahead would guess from fewer microbatches, and a wider window costs every stage memory.

## The ways in

Seconds by `scripts/benchmarks/ways_in.py`, in one run each. In brackets is what the links, the disk or AdamW alone would take. 300M ran idle, and the others at a load of 7 to 15.

| Parameters, tensors, links | `Peer.average` of four | Joining first | A lone trainer's step | Joining late | `export` | `backup` |
| --- | --- | --- | --- | --- | --- | --- |
| 1M, 100, 200 Mbit/s | 0.34 (0.24) | 3.2 | 0.27 (0.001) | 0.90 (0.48) | 0.08 (0.01) | 0.19 |
| 300M, 100, 8 Gbit/s | 8.0 (1.8) | 3.2 (0.58) | 8.6 (0.17) | 15 (3.6) | 15 (1.7) | 0.20 |
| 1M, 50,000, 200 Mbit/s | 0.63 (0.24) | 9.9 | 21 (0.32) | 48 (0.48) | 4.9 (0.03) | 0.19 |

A step without its round, by `examples/ways_in.py`: the quickest of one run, at a load of 10 to 35. The first row is of `a65ce03b`.

| Parameters | PyTorch alone | `Optimizer` | `DiLoCo` | `Stage` | Trainer | Lightning |
| --- | --- | --- | --- | --- | --- | --- |
| 1M, on one thread | 5 ms | 60 | 56 | 216 | 65 | 53 |
| 300M, on four | 1.2 s | 3.9 | 5.4 | 4.7 | 4.4 | 4.5 |

In a profile of 10,000 tensors, three steps and two joins made nine updates, seven loads and six saves, since a lone trainer replays its steps for their checkpoints. No function of ours has more than 4% by itself.

`Stage` spends about 150 ms of a small step waiting for its tasks and for their end. That matches three of the conductor's ticks of 50 ms, on which alone the dealer runs, though no other tick was tried. It is 1% of a step of 12 s.
The gap that costs most at real size is `export`'s, which was not profiled.

## What was tried

`cff263bc` lists a part's trained weights without finding their names. For 50,000 tensors one listing took 5.3, 5.1 and 4.0 ms of the processor, against 64, 84 and 71 with names, in turn.
A whole step was not timed with and without it. It was taken out again, as no speed work goes in while a wrong answer is open. The figures for `step()` and the ways in were taken with it, so that of 50,000 tensors may be too low.

## Not measured

- **Anything on a GPU.** None could be had. `python/tests/test_gpu.py` has never run, and the 80 blocking copies of a step are still [a count on fake tensors](142-a-step-at-real-size.md). With a GPU, run that test, and then:

      python examples/real_stages.py --llama bfloat16 --device cuda --gpu-gb 8 --microbatch-s 0.005
      python examples/real_size.py llama cuda --gpu-gb 24
      python examples/real_llama.py

- **Memory at 1.35B.** `examples/real_size.py 1350 cpu --steps 3` was stopped after 220 s, before it had printed. At 369M it is one vector and 0.51 GB in the peer, which would make 5.9 GB, or 7.3 if the peer's share grew with the vector. The aim is 7.
- **A day's writes**, which are still counted by a model.
