# The leader's memory

**Problem.** The leader of 10,000 took about 6 GB, and should fit in 4. A profile at 2,560 showed 490 MB of live heap in a process of 2,060:
it let the heap grow fourfold between collections. A quarter of what lived was compressors, one for each stage that committed at the same moment.

It now collects as Go does by default, and compresses eight messages at a time. We did not time the two apart.

These are all runs of `scripts/benchmarks/crowd 10000 125 4`, in turn on a machine of 32 cores. Both had steps of 12 s, and volunteers that stayed for 8 s after the end, not 30.

| | `6bd6e28e` | `c149b50f` |
| --- | --- | --- |
| Steps committed, of 500 | **257**, 500, 500 | **405**, 500, 500 |
| The leader's MB | 6,058, 5,707, 5,887 | 2,788, 2,846, 2,790 |
| Its cores | 3.4, 4.8, 4.8 | 4.2, 6.0, 6.1 |
| Commits at the p99, s | 9.41, 1.26, 0.79 | 11.55, 1.06, 0.91 |
| From its death to the median stage's commit, s | 10.8, 2.0, 2.0 | 6.0, 2.9, 3.2 |
| To the last stage's | 35.4, 4.1, 4.1 | 9.8, 4.3, 4.3 |

So half of the memory costs a quarter more processor time, and most stages a second after a takeover. `GOGC=300` trades it back.
**The first run of each did not keep up**, and we do not know why. The host withheld cores in both. Nor did one of `78d64e6b`, on a machine that was 97% busy: it committed 111 of 750.

The root is that the leader of 2,560 allocates 500 MB a second, over half of it to pace and forecast. Those tables could be kept from one tick to the next. That is not built.
