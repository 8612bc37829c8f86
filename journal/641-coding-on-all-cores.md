# Coding on all cores, outside the lock

## The problem

Four members on loopback averaged 650 MB at 1 Gbit/s with `--noise 0.05` in 3.8 to 4.6 s on a quiet machine, and in 5 to 6 on a busy one. Their links need 1.0 s: each sends 93 MB at 3.06 bits a value.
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

Three runs each, in turn, on 32 cores for all four peers. Each figure is the mean of five rounds, from the call to its reply.

| | Runs, s | Core-seconds a peer | Peak memory |
| --- | --- | --- | --- |
| Before | 3.80, 4.59, 4.47 | 3.9 to 4.6 | 215 MB |
| With jobs | 2.22, 2.14, 1.98 | 5.5 to 5.8 | 250 MB |

**The bar of 2 s is missed by these runs**, whose host was shared: the new build's cores waited 110 to 190 s for it in runs of 35 s. Single rounds took 1.6 to 2.8 s.

Four fifths of the processor time are now in the coder itself, and under a tenth under the lock. A profile shows little scheduling, so the added core-seconds are probably those of busy cores that share their caches.
A result is still decoded twice for a trainer that names its output: once for its norm, before the commit, and once after. That is a tenth of the time.

A peer borrows up to eight cores while jobs keep coming, where it borrowed four for a pass over a vector. The two were not timed apart.
