# The baseline

The first whole Swarmweave is commit **`cb38888fc0dc`**. Later versions are measured against it.

It is not the first commit that ran. That one (`4b59517`) misjudged links so badly that it dropped healthy peers, and
took 8 to 15 s on `mixed-64`; a gain over it would have meant little. So the baseline already has repair, moving
slices and the first four fixes of [08](08-pacing-and-measuring.md).

Each run is `swarmweave lab run SCENARIO --out DIR`. Every round of every run committed, with no violation. Figures
are medians from round 3 on, unless a round is named.

| Scenario | Machine | Wait, s | Ratio | Worst round, s |
| --- | --- | --- | --- | --- |
| `volunteers-16` | 8 cores | 44.2 | 1.10 | 44.6 |
| `volunteers-16 --slices equal` | 8 cores | 81.6 | 2.03 | 82.1 |
| `volunteers-16 --loss-percent 0.1`, 4 rounds | 8 cores | 45.5 | 1.13 | 46.3 |
| `fast-16`, three runs | 32 cores | 2.83, 2.79, 2.90 | 1.27, 1.25, 1.30 | 3.05, 2.97, 3.19 |
| `mixed-64`, three runs | 32 cores | 7.30, 7.30, 8.07 | 1.24, 1.24, 1.37 | 17.7, 11.2, 22.6, each the first |
| `owner-dies`, round 2 | 8 cores | 48.9 | 1.21 | |
| `seven-deaths`, round 2 | 8 cores | 74.2 | 1.84 | |
| `commonweal-640-small`, three runs | 32 cores | 7.53, 7.26, 7.39 | 1.43, 1.37, 1.40 | p99: 15.7, 13.7, 15.6 |

Weighted slices take 0.54 of the time of equal ones on `volunteers-16`; the arithmetic limit is 0.53.

The baseline is right but not robust: a four-minute soak aborted a round in which a slow owner had everybody dropped.

## Since then

`commonweal-640-small`, in turn with the baseline on one idle machine of 32 cores, from round 3 on. No run had a
violation or an omission. The cores were about 80% busy, so CPU is part of these figures.

| | Median ratio | p99 ratio | p99 wait, s | CPU, s |
| --- | --- | --- | --- | --- |
| baseline | 1.43, 1.37, 1.40 | 2.96, 2.60, 2.94 | 15.7, 13.7, 15.6 | 16,417, 13,252, 14,229 |
| `e056ce9` | 1.28, 1.27, 1.32 | 2.14, 1.86, 1.98 | 11.3, 9.8, 10.5 | 9,564, 9,482, 10,571 |

In the same kind of test, `aaab72b` gained nothing on `fast-16` (1.33, 1.27, 1.27), and took `mixed-64` to 1.19, 1.20, 1.20.
