# Against gloo

**The question.** A researcher already has `torch.distributed`. Is Swarmweave faster on the same links?

`swarmweave lab exec` runs a command behind each peer's emulated link, and `scripts/benchmarks/race.py` times both systems alike:
50 MB of float32, from a common start until the last peer has the weighted average in its tensors. A sample of every
result is checked. Connecting, and Swarmweave's measuring of the links (about 20 s), come before the clock.

    swarmweave lab exec SCENARIO --out out/a --swarm -- .venv/bin/python scripts/benchmarks/race.py swarmweave
    swarmweave lab exec SCENARIO --out out/b -- .venv/bin/python scripts/benchmarks/race.py gloo --buckets 8

One run of each, with torch 2.16. Seconds for every round, or the range:

| | Swarmweave | gloo | gloo, 8 buckets at once | Best median of gloo / ours |
| --- | --- | --- | --- | --- |
| `volunteers-16` | 45.4, 45.4, 44.3 | 83.6, 83.1 | not run | **1.8** |
| `fast-16` | 3.6, then 2.8 to 3.5 (median of 12: 3.2) | 14.0, 12.7, 12.7, 12.7 | 9.5, 8.6, 8.7, 8.6 | **2.7** |
| `mixed-64` | 17.5, 14.6, 8.7, 8.5, 8.1, 7.9 | 40.3, 39.4, 39.4 | 36.6, 36.5, 36.4 | **4.2** |

The machine was busy with other work (load 17 to 120 on 32 cores), though at most 0.1% of packets were late. That seems
to cost Swarmweave more than gloo, whose rounds are steady: the lab's own runs of `mixed-64` take about 7 s.

## Why

A ring sends nearly two vectors through every link, where the weighted butterfly sends one through the slowest. At
10 Mbit/s that is 75 s against 40, and it is all of the difference on `volunteers-16`. No setting can bring a ring below
that, so we did not try buckets there. On the other two the ring's bytes would take 3.8 s and 9.8 s. We take the rest to
be its 2 (n - 1) hops in turn, some across oceans, but did not trace it.

## What gloo was given

- Ranks in the scenario's order, which keeps each site's peers next to each other in the ring.
- BBR, as Swarmweave has, and the same kernel limits on socket buffers.
- Its rendezvous through a file, at no cost.
- Several all-reduces at once, each on connections of its own. Eight helped on `fast-16`; 32 gave 8.6 s again.
- No peers behind NAT: these scenarios have none. On `smoke`, which has two, gloo gave up connecting after 9 minutes.
  It runs there only with `--no-nat`, which makes every peer reachable.

gloo is made for a data centre. It neither commits, nor keeps results on disk, nor survives a death, and Swarmweave's
times include the first two. A hierarchical all-reduce built by hand on gloo might do better than its ring; we built none.
