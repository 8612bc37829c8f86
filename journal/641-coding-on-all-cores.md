# Coding on all cores, outside the lock

## The problem

Four members on loopback averaged 650 MB at 1 Gbit/s with `--noise 0.05` in 3.5 s on a quiet machine, and in 5 to 6 on a busy one. Their links need 1.0 s: each sends 93 MB at 3.06 bits a value.
A peer spent about 4 core-seconds on such a round, 70% of it in one goroutine under its lock. The scaled scenarios hide that.

**The roofline** is the links' 1.0 s, and then the decoding into the trainer's file, which waits for the commit: 0.5 core-seconds. With eight cores that is about 1.1 s.

## The options

- **Fork and join under the lock**, for a batch of chunks. It is the simplest, as nothing can go stale. But frames, reports and parcels would wait for the slowest core of each batch. Not built.
- **Jobs.** The member hands out a few chunks' arithmetic with copies of their inputs, and takes the outcome later. Built.

There are four kinds: coding a part ahead of its sending, reducing, combining groups' means, and decoding a chunk of the result for its norm or its trainer.
The member stays pure. Without `Delegate` it does the same arithmetic at once, as in the simulator, for plain vectors, for coded ones of under 4M values, and on links of under 100 Mbit/s.
The last came later: with 16M values at 20 Mbit/s, jobs gained no time, and took 0.93 to 0.96 core-seconds a round in place of 0.75 to 0.82.

A job's outcome counts only if the attempt, the chunk's codings and the hand-ins are still those under which it began. A received chunk counts as on its way until its job has ended, so nothing else in the member knows of jobs.

No check is weaker. Each of an owner's two computations gets its own copy of each part, checked as it is read, and codes the owner's own part anew.
To code that once would save a twentieth of the processor time, and was left. Files are written under the lock, so that no late job can touch one that a trainer has been given.

## What it gains

Three runs each, in turn, on 32 cores for all four peers. A figure is the mean of five rounds, or a sole owner's third, from the call to its reply.

| 650 MB, coded | Before, s | With jobs, s | The links need | Core-seconds of an owner |
| --- | --- | --- | --- | --- |
| Each owns a quarter | 3.53, 3.34, 3.55 | **1.18, 1.17, 1.17** | 1.0 | 3.7 before, 5.0 with jobs |
| One owns all | 6.95, 6.88, 7.07 | **1.97, 1.99, 2.06** | 1.8 | 7.4 and 10.5 |
| A quarter each, while the host's cores were taken by others | 3.80, 4.59, 4.47 | 2.22, 2.14, 1.98 | 1.0 | 4.6 and 5.6 |

In the last row, which came first, the new build's cores waited 110 to 190 s for the host in runs of 35 s. Peak memory rose from 215 to 250 MB.

Four fifths of the processor time are now in the coder itself, and under a tenth under the lock. A profile shows little scheduling, so the added core-seconds are probably those of busy cores that share their caches.
A result is still decoded twice for a trainer that names its output: once for its norm, before the commit, and once after. That is a tenth of the time.

A peer borrows up to eight cores, where it borrowed four, and the two changes were not timed apart. The timed build also read and copied plain vectors on eight.
Plain rounds of 160 MB then took 1.39, 1.24 and 1.26 s against 2.15, 1.22 and 1.23, and a tenth more processor time, so those passes are back on four, as is the inspection of a coded run's input. Neither was timed again.
The simulator's plain and coded rounds have the same fingerprints as before, in 75 runs.

## Slices still follow links alone

To tell the planner what each peer can reduce was not built. By the coder's times, an owner of many members needs 12 ns for each byte of 3-bit parts, so one core keeps up with 0.7 Gbit/s.
The processor then sets the pace only with fewer than two cores for each Gbit/s, or about four at 1 bit a value. Such an owner loses its slices once it holds its members up, but only for that round.
