# Where the bars stand

**Problem.** [The last changes for speed](89-the-fixed-costs.md) had never been timed together against `b454166`, the code from before
[the one estimator](58-one-estimator.md) and [the one planner](62-one-planner.md). These are all the runs that we then made, the worse ones too.

    CGO_ENABLED=0 go build -o bin/ ./cmd/swarmweave
    TMPDIR=/dev/shm bin/swarmweave lab run NAME.yaml --rounds N --out out/NAME

Figures are wait / floor from round 3 on, unless a row says otherwise. A cell has one figure for each run, and a miss is bold.
**No run broke a promise, omitted a peer, aborted a round or overloaded the emulator.** Time was short, so many runs have fewer rounds than their scenario, and there were two machines:

- *Idle* is an idle machine of 32 cores, on which the two commits took turns. Its host had other tenants. A star marks a run in a turn during
  which the host withheld over 100 seconds of cores in all.
- *Busy* is one of 32 cores that other work kept 50 to 80% busy. That does little to long rounds of few peers, but slows short ones.

## Lines as homes have them

| Scenario | | Bar | `b454166` | Now | Commit, machine |
| --- | --- | --- | --- | --- | --- |
| `household-16` | median | 1.2 | [1.16 to 1.21](58-one-estimator.md#the-bars) | 0.97, 0.99 | `418f67d`, `28e2327`, busy |
| | over the contested rounds | 1.2 | 0.89 to 1.18 | 0.84, 0.85 | |
| | worst | 1.6 | 3.47 to 4.44 | 1.24, 1.59 | |
| | worst from the second round after the reroute | 1.2 | 2.02 to 4.44 | **1.24, 1.205** | |
| | the least that a household kept | 0.3 | 0.28 to 0.45 | 0.32, 0.34 | |
| `rough-24`, 10 rounds and all 20 | median | 1.2 | [3.33 to 4.35](58-one-estimator.md#the-bars) | 1.14, 1.13 | `418f67d`, `28e2327`, busy |
| | worst | 1.45 | 4.17 to 4.95 | 1.19, 1.20 | |
| `thin-paths-40`, 7 rounds of 16 | median | 1.25 | 1.35, 1.29, 1.28 | 1.22\*, 1.22, **1.27\*** | `f97342b`, idle |
| | worst | 1.5 | 1.43, 1.34, 1.55 | 1.37\*, 1.45, **1.57\*** | |
| the same, 8 rounds | median; worst | | 1.44; 2.02 | **1.45; 1.51** | `28e2327`, busy |
| `campus-48`, 1 round | round 1 | 0.2 in ten starts | not run | **0.204\***, 0.183, 0.187\* | `f97342b`, idle |
| | | | not run | **0.29** | `28e2327`, busy |
| `fast-16`, 10 rounds of 12 | median | 1.22 | 1.25, 1.27, 1.24 | 1.220\*, **1.30, 1.24\*** | `f97342b`, idle |
| `mixed-64`, 6 rounds of 10 | median | 1.15 | 1.37, 1.28, 1.23 | **1.26\*, 1.22, 1.35\*** | `f97342b`, idle |
| `volunteers-16` | median | 1.08 | [1.078 to 1.088](58-one-estimator.md#the-bars) | 1.065 | `28e2327`, busy |
| `stale-keep`, 8 rounds of 12 | the round of the fall | no slower | 23.7 s | **24.6 s** | `28e2327`, busy |
| | median | no slower | 1.44 | **1.60** | |
| `stale-drop`, 10 rounds of 16 | the round of the fall | no slower | 6.8 s | **7.1 s** | `28e2327`, busy |
| | median | no slower | 1.36 | 1.26 | |
| the same, all rounds | the round of the fall; median | | not run | 7.3 s; 1.23 | `418f67d`, busy |

The old figures for `household-16`, `rough-24` and `volunteers-16` are those of journal 58. We did not run them again.

## Deaths and targets

| Scenario | | Bar | `b454166` | Now | Commit, machine |
| --- | --- | --- | --- | --- | --- |
| `commonweal-640-small`, 21 rounds of 38 | median | | 1.22, 1.20, 1.22 | 1.24, 1.27, 1.24 | `6c762e0`, idle |
| | p99 | 1.5 | 1.55, 1.65, 1.63 | **1.62, 1.63, 1.64** | |
| | worst | | 1.62, 1.66, 1.63 | 1.63, 1.79, 1.64 | |
| | the worst stage when 5% die | | 1.55, 1.43, 1.48 | 1.57, 1.60, 1.60 | |
| | the worst stage when the leader dies | | 1.62, 1.65, 1.63 | 1.63, 1.63, 1.64 | |
| | the machine's load, % | | 77, 74, 76 | 82, 82, 80 | |
| | millions of packets, with the start | | 39, 39, 39 | 44, 47, 45 | |
| `last-owner-48` | the round of the death | 20 s | not run, as a stage stops | 18.3 s | `418f67d`, busy |
| | the worst other from round 2 | 12.5 s | | 11.1 s | |
| `stale-keep --target-s 5` | the round of the fall | 8 s | has no targets | 6.1 s | `418f67d`, busy |

We did not run `target-64` again. [Journal 77](77-judging-targets.md) has its last figures.

## What they say

- **Rough lines and households keep their gain.** After the reroute, one round of six in each run is just over its bar. The worst round, of 1.59,
  had a household's upload behind a deep buffer, and took 25.8 s against a forecast of 16.8. We did not trace it.
- **`fast-16` and `mixed-64` miss their bars.** Neither can be told from `b454166`: like runs differ by more than the commits do.
- **`thin-paths-40` has gained about 0.07**, and meets its bars in two of the three idle runs. `campus-48` meets its own in two of three starts, where ten of ten were wanted.
- **`commonweal-640-small` is slower than it was**, by about 0.03 in the median, and its worst stage by 0.1 when 5% die. It sends about 15% more packets
  and takes about 20% more processor time, the start included. We did not find out how much of the loss comes from 640 peers sharing 32 cores.
- **Both commits miss its p99.** When the leader dies, the worst stages decide after 7.2 s and have their answers after 8.6, under either commit.
  The short run is a little harsher than the bar: it has both faults, and its p99 is the second worst of 152 rounds, where the whole run's is the third of 288.
- **A falling link costs about 4% more** in the round of the fall. That is one pair of runs each on the busy machine, so it neither shows a loss nor rules one out.
