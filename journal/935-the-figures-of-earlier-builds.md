# The figures of earlier builds

This is the page of benchmarks as it stood at `3076dd0d`. Its figures are of many commits, so [the page](../docs/benchmarks.md) was measured anew. What was not measured again is only here.

Peers are real processes on [an emulated network](../docs/lab.md), and the lab checks every average. The machine is an AMD EPYC with 32 cores and no GPU, unless a row says otherwise.
Each figure names the commit that it is of, or that recorded it; `6bd6e28e` is the release before 0.2.0. Most predate protocol 9, [whose cost](345-what-the-new-rules-cost.md) is measured apart. Figures in a list are of separate runs. **Bold ones miss their aim.**

A run is *overloaded* if over 1% of its packets left the emulator 5 ms late. Its times are then rough.

## The real job

These runs have the proportions of 1.3B parameters in eight stages. Uplinks go from 10 Mbit/s to 1 Gbit/s, at nine sites. Sizes and rates are divided by ten, which leaves the times true.
Trainers sleep in place of computing. 1% of the peers die each minute, 5% at once in step 12, and the leader in step 26. [The lab's page](../docs/lab.md#the-real-job) says how a step is scored.

    swarmweave lab run scenarios/real-job-160.yaml --seed 31 --out out/job

These are of one run each, with `009f696a`'s figure in brackets. Those of 640 had about 30 machines of 8 cores, and were overloaded. The journal says [where their time goes](821-all-640-at-work.md), and [how the limit is counted](591-where-the-time-goes.md).
`everyone-640` has short vectors and activations.

| Scenario | Mean step, s | Its limit | Tokens a second | Steps aborted | Longest gap, s | Volunteers at work | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `real-job-640` | **12.5** (19.6) | 6.5 | **327,000** (209,000) | 0 of 40 (4 of 37) | 24 (99) | 20% | `7d8bbd5c` |
| `everyone-640` | **8.7** (15.3) | 5.0 | **1,419,000** (805,000) | 0 of 48 (10 of 45) | 13 (78) | **56%** | `7d8bbd5c` |

The planner rests the slow lines of `everyone-640`. When a changed build had 99% at work, a step took 9.3 s.
At true size, [the 32 workers of `real-job-160`](820-the-real-job-at-true-size.md) take **15.8 s** a calm step, against **11.8** at a tenth of it.

`worst-moments-48` strikes its workers at the worst times. With two seeds on `8bffccb8`, no step aborted, 1% of the work was done again, and the longest gaps were 19.3 and 18.3 s. `009f696a` aborted 7 steps of 33, with a gap of 44 s.

The runs below are of releases in which a late death aborted its step. Their joiners fetched no state before the first checkpoint, which flatters them.

| Volunteers | Median step, s | Aim | Tokens a second | Aim | Runs |
| --- | --- | --- | --- | --- | --- |
| 160 | **14.1, 17.3, 13.8** | 12 | | | `36a8419f`: seeds 31 to 33, 16 steps with the faults in steps 6 and 12, and states of 20 MB. Five of the 48 steps aborted. |
| 160, with full states | **16.0, 13.4** | 12 | **64,700, 77,100** | 80,000 | `e05d5d34`: seeds 31 and 33, 20 steps, so the leader lived. Seed 32 was stopped before its report. |
| 160, `6bd6e28e` | 52, 50, 54 | | | | In turn with those: 3 steps at its best settings, with churn, but no states or other faults |
| 160, without overlap | 16.2 | 18 | 61,500 | | `64331ba1`: 9 steps, so before the death of 5%, on a shared machine |
| 160, with a boundary of 32 values a token | **32.1, 31.4**, 27.3 | 28 | | | `a69f65a0`: two or three early steps. The GPUs alone need 19 s. |

- **The p99 misses its aim of 20 s.** It is 23.1 s with seed 33. With seed 31, a stage counted under 80% of one step's microbatches, which the lab scores as infinite.
- Long and short steps alternate, so medians are rough. Among 160, the mean is 13.2 and 11.1 s before the death of 5%, and 16.5 and 14.5 s after.
- All 6 fast joiners among 160 worked within twice the least time that their link allows.
- The archive lacked two steps at most.
- With the narrow boundary, lines of 20 Mbit/s or less computed 22 to 24% of the tokens.
- `plan` says **11.0 s** for 160, **12.8** without overlap, and 31.1 for the narrow boundary. The aim is to be within 15%.

`scripts/benchmarks/pipeline-race` trains a real Llama of 13M parameters, in four stages on 16 peers. The aim is the last release's held-out loss in a third of its time. It takes **about half**:

| One run each, on a busy machine | A step, s | Loss, and when |
| --- | --- | --- |
| `6bd6e28e`: int8, a target of 18 s | 38 | 2.65 at 1,618 s; 2.23 at 2,414 s |
| `cf8daf43`: coded activations, `--noise 0.05`, overlap | 19 | 2.63 at 820 s; 2.24 at 1,313 s |

Overlap costs learning where batches are tiny: with 250 tokens a replica, it needs 60% more steps.

## Averaging

The *wait* lasts from a stage's first hand-in until its last peer holds the average. The *floor* is the least time in which a flat butterfly could move float32 on the true links.
Packet headers alone cost 5% more. Rounds are lossless, unless they have a target.

`scripts/benchmarks/averaging SCENARIOS` runs the first three rows, the 640 with 6.25 MB, and some variants, in turn with the last release. It writes tables and plots to `out/benchmarks.md`.

| Swarm | Median wait, s | Over the floor | Runs |
| --- | --- | --- | --- |
| 16 volunteers, from 10 Mbit/s | 43 | 1.07 | `6bd6e28e` |
| 64 peers, from 80 Mbit/s | 7.2 to 7.9 | 1.22 to **1.35**; the aim is 1.25 | `6bd6e28e`, three |
| 16 fast peers, from 200 Mbit/s | 2.7 to 2.9 | **1.22 to 1.30**; the aim is 1.15 | `6bd6e28e`, three |
| 24 on lines that wander, stall and jitter | 22 | 1.14, worst 1.20 | `6bd6e28e`, two |
| 80, of which about seven die in every round | | **1.34, worst 1.96**; the aims are 1.2 and 1.5 | `b5e507f8`, on a busy machine |
| 640 with 6.25 MB, churn and faults | 6.6 | 1.24 to 1.27, p99 1.64 | `6bd6e28e`, three |
| 640 with 50 MB, churn and faults | | **1.091, p99 1.147**; the aims are 1.07 and 1.12 | `2e456763`, on 41 machines, overloaded |
| 16 with 5 GB | 222 | 1.11 | before `6bd6e28e` |

## Against others

Both races ran before `6bd6e28e`, with each system behind the same links.

`scripts/benchmarks/race.py` averages 50 MB of float32 from Python. These are median seconds of one run each, with the better of gloo's settings where two were tried:

| Swarm | Swarmweave | gloo's all-reduce |
| --- | --- | --- |
| 16 volunteers | 45 | 83 |
| 64 peers | 8.6 | 36.5 |
| 16 fast peers | 3.2 | 8.7 |

`scripts/benchmarks/training-race/run.py` trains on eight peers whose speeds differ tenfold, with three seeds:

| | Seconds to a loss of 2.6 | Of the summed compute, used |
| --- | --- | --- |
| Swarmweave with overlap | 124, 129, 131 | 94% |
| Swarmweave | 150, 155, 155 | 56 to 59% |
| hivemind 1.1.12, which was slower with its overlap | 247, 239, 236 | 40 to 42% |

## Scale

| Trial | Result | Aim | Runs |
| --- | --- | --- | --- |
| 640 peers, sizes and rates divided by ten | A median wait of **1.16** times the floor, p99 **1.73** | 1.15, p99 1.35 | `2ebaabae`: 13 machines of 8 cores, overloaded |
| 2,560 such peers, while a site goes dark and returns | **1.231**, p99 **1.75**, and nobody omitted. Every average is right. The leader takes 2.8 cores and 1.1 GB. | 1.218, p99 1.5 | `2e456763`: 49 machines, overloaded |
| `scripts/benchmarks/crowd`: 10,000 volunteers that move no vectors | The leader takes 6 cores and 2.8 GB. Commits take **11.55**, **1.06** and 0.91 s at the p99. | 4 GB, 1 s | `c149b50f`. The first run did not keep up. |
| Nine power cuts | Nothing lost in 5,427 commits | | `2e456763` |

## The client

A peer's share of its machine, by `scripts/benchmarks/cost` and the lab's `costs`:

| | Memory | Cores | Commit |
| --- | --- | --- | --- |
| Idle, as one of 80 | 40 MB | 0.004 | before `6bd6e28e` |
| Averaging 800 MB at 1 Gbit/s each way | 510 to 590 MB | 0.6 to 0.9 | before `6bd6e28e` |
| Averaging 650 MB in about 4 bits, at 400 Mbit/s | 286 MB, and its coded results | 0.46 | `1dc71dfb` |

The trainer's side. **None of it was measured on a GPU.**

| | Result | Aim | By |
| --- | --- | --- | --- |
| A step of three stages at real size, of which the passes are 10 s | **16.8 to 19.0 s** | 12 s | `examples/real_stages.py`, three runs of `79cc6e9a` |
| A microbatch there, beside its passes | **8.6 to 9.2 ms** | 5 ms | The same |
| A stage's memory, beside the trainer's own | **1.3 GB** | 1 GB | The same |
| `step()` of 369M parameters, beside the update and the round | **1.6 s, or 24 copies of the vector** | 4 copies | `examples/real_size.py 369 cpu`, one run of `296654ae` |
| Coding 5.4 GB | **24 to 31 s** | 12 s | Scaled from 200 MB, with `a65ce03b` on a busy machine |

`examples/ways_in.py` times a step without its round. Each row is one run on a busy machine:

| Parameters | PyTorch alone | `Optimizer` | `DiLoCo` | `Stage` | Trainer | Lightning | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1M | 5 ms | 60 | 56 | 216 | 65 | 53 | `a65ce03b` |
| 300M | 1.2 s | 3.9 | 5.4 | 4.7 | 4.4 | 4.5 | `296654ae` |

With 50,000 tensors, a lone trainer's whole step takes 21 to 25 s. One run of `scripts/benchmarks/ways_in.py 300 --mbit 8000`, at `296654ae`, times the rest:

| Seconds, at 300M parameters | `Peer.average` | Joining first | Joining late | `export` | `backup` |
| --- | --- | --- | --- | --- | --- |
| Measured | 8.0 | 3.2 | 15 | 15 | 0.2 |
| The links or the disk alone | 1.8 | | 3.6 | 1.7 | |

What a peer writes to its disk in a day, with a state of 1.95 GB and a step every 12 s. `go test ./internal/checkpoint/registrar -run none -bench ADay` counts it:

| Stage | Mean | Busiest |
| --- | --- | --- |
| 80 workers, and an archive that runs the script | 71 GB | 281 GB |
| 80 workers, no archive | 103 GB | 259 GB |
| 4 workers | **437 GB or more** | **1.5 TB** |

## The guard

`scripts/checks/bad_volunteers.py attacks --peers 3 --noise 0.05 --steps 200 --turn 80` trains the examples' model, and a peer turns bad. Each figure is of one run. The aims are a name within 5 steps, or 100 for a flipped sign, and a final loss within 2% of an honest run's.

| Attack | Bad steps until named | Then | Final loss |
| --- | --- | --- | --- |
| Gradient times -10 | 2 | suspended in 8 | +1.1% |
| The same from step 1, of four peers | **6** | paused in 20, and rewound | as without that peer |
| Zeros | 3 | | +1.1% |
| A doubled weight | **21** | | +0.1% |
| Flipped sign | 6 | | **+3.7%** |
| The same, beside zeros | 22 | paused in 53 | **+5.9%** |

[Small pipelines](560-the-guard-gets-its-evidence.md#on-real-processes) take longer: times -10 cost **6.6%**. Larger swarms have not been measured under the present rules.

`scripts/checks/honest_volunteers.py` has batches that differ 100 times, batches of one, other data, joiners and a spike of the loss. In the 34,303 member-steps of seeds 2, 7, 12, 14 and 15, no gradient was left out as wild, nobody was suspended, and no run was paused.
Each model was within 4e-7 of one process's, which took each gradient at the run's weights.
