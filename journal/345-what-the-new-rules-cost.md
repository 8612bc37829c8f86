# What the new rules cost

**The question.** A pipeline's step now commits only if all stages counted the same microbatches. What do that and the other new rules cost in aborts and time? Under churn, four steps in five must still commit.

**The answer.** 43 of 48 steps committed, where `15125bd6` committed all 48, and the median step is 0.5 to 2 s longer. No committed step of the new build lacked a microbatch, where three of the old one's lacked 80 to 140 of 500.

## Judged runs of the real job

`15125bd6` and `36a8419f` ran in turn, three times each, in an otherwise idle sandbox with 32 cores of an AMD EPYC. To fit an hour, the run was cut from 40 steps to 16 and its states to 20 MB, and both faults were moved forward. So faults are 2.5 times as frequent as in the scenario.

    sed 's/round: 12,/round: 6,/; s/round: 26,/round: 12,/' scenarios/real-job-160.yaml > job.yaml
    swarmweave lab run job.yaml --seed 31 --rounds 16 --state-mb 20 --out out/job

| Seed | Build | Aborted steps | Lost microbatches in commits | Median step, s | Worst, s | Whole run, s | Core-seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 31 | `15125bd6` | none | 181 | 13.5 | 24.1 | 351 | 4,741 |
| 31 | `36a8419f` | 5, 12 | 0 | 14.1 | 23.5 | 363 | 4,709 |
| 32 | `15125bd6` | none | 0 | 15.9 | 53.7 | 435 | 5,012 |
| 32 | `36a8419f` | 5 | 0 | 17.3 | 45.6 | 408 | 4,990 |
| 33 | `15125bd6` | none | 140 | 11.8 | 20.2 | 335 | 4,416 |
| 33 | `36a8419f` | 5, 12 | 0 | 13.8 | 24 | 311 | 4,519 |

No run had a violation or an overloaded emulator. The step times are the lab's `step_s`, which leaves out a step that aborts or has no time in the report.

- **The death of 5% costs a step with every seed.** It is step 5, which overlap still averages as step 6 begins. The reason given is that the stages have counted different microbatches.
- **The leader's death costs a step with two seeds of three.** That was not traced.
- The step after an abort takes 21 to 46 s, as its work ahead is lost too.
- The whole run's median is 4% longer, which is inside the old build's range.

## A first try, which was too short

`15125bd6` and `36052546` ran in turn, three times each, in an otherwise idle sandbox with 32 cores of an AMD EPYC and 128 GiB. Its host had other tenants.
To fit 22 minutes, `real-job-160` was cut from 40 steps to 6, and its states from 195 MB to 20. The death of 5% was moved from step 12 to step 4. Churn stayed at 1% a minute, and the leader lived.

    sed 's/round: 12,/round: 4,/' scenarios/real-job-160.yaml > job.yaml
    timeout 158 swarmweave lab run job.yaml --seed 31 --rounds 6 --state-mb 20 --out out/job

**The wrong guess** was that 158 s would do. The first commit came only after 69 to 83 s. The timeout ended four runs after their sixth step but before their report, and two before their sixth step.
So the times below are from the coordinators' logs: from one step's last decision to the next one's. They are not the lab's `step_s`, and include steps that it leaves out as settling.

| Seed | Build | Committed | Aborted | Steps 2 to 6, s | Median of 2 to 5 | Mean of 2 to 5 | Worst | Waited for the host, core-seconds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 31 | `15125bd6` | 6 | 0 | 11.1, 22.4, 5.2, 20.1, 6.6 | 15.6 | 14.7 | 22.4 | 20 |
| 31 | `36052546` | 6 | 0 | 11.0, 29.9, 11.8, 19.4, 7.5 | 15.6 | 18.0 | 29.9 | 300 |
| 32 | `15125bd6` | 6 | 0 | 13.4, 18.9, 16.8, 20.4, 14.2 | 17.9 | 17.4 | 20.4 | 5 |
| 32 | `36052546` | 6 | 0 | 10.5, 27.6, 7.0, 16.1, 12.2 | 13.3 | 15.3 | 27.6 | 2 |
| 33 | `15125bd6` | 5 | 0 | 16.9, 14.6, 23.4, 13.1 | 15.8 | 17.0 | 23.4 | 79 |
| 33 | `36052546` | 5 | 0 | 17.5, 7.9, 29.4, 20.2 | 18.9 | 18.8 | 29.4 | 5 |

Each run took 1,940 to 2,170 core-seconds. The host slowed the new build's first run most.

- Each build committed all 17 steps that it decided, in all eight stages. That agrees with four in five, but is too few to show it.
- The mean steps overlap: 14.7 to 17.4 s before, and 15.3 to 18.8 s now. Both miss the aim of 12 s.
- **The worst step is longer with every seed**: 27.6 to 29.9 s, against 20.4 to 23.4. It falls near the death of 5%. Waiting for microbatches that are dealt again would explain it, but that was not checked.

The only abort was in a check of the command, on a busy machine, with four peers in two stages. One was killed just after its hand-in. That step aborted, as the stages had counted 4 and 8 microbatches of 8.
The next took 5.5 s, where the four before had taken 0.2 to 0.6. That run was judged, and broke no promise.

## 640 peers that only average

`15125bd6` and `3a7f4aa1` ran three rounds of `commonweal-640-tenth` in turn, in the same kind of sandbox. The death of 5% was moved to round 2, and the leader's to round 3. Each run has 24 rounds, as there are eight stages.

| Seed | Build | Aborted | Peers omitted | Median wait, s | Longest, s | Core-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | `15125bd6` | 0 | 0 | 47.7 | 57.2 | 7,624 |
| 8 | `3a7f4aa1` | 0 | 2 | 48.6 | 78.9, and two rounds have no time | 8,655 |
| 9 | `15125bd6` | 0 | 0 | 47.9 | 56.1 | 7,290 |
| 9 | `3a7f4aa1` | 0 | 0 | 48.0 | 53.4 | 7,357 |
| 10 | `15125bd6` | 0 | 0 | 47.1 | 50.3 | 7,045 |
| 10 | `3a7f4aa1` | 0 | 0 | 48.2 | 54.9 | 7,443 |

No run had a violation or an overloaded emulator. The median wait is up to 2% longer. **The new build's worst round is further from its floor**: 3.4 and 6.3 times with seeds 9 and 10, against 1.4 and 1.2.
Those ratios, the two omissions and the round of 78.9 s were not traced.

### A first try

`15125bd6` and `102ecf8b` ran the first two rounds of `commonweal-640-tenth` in turn, three times each, in the same kind of sandbox. The limit of 225 s was again too short: it ended one run of the old build before its report, and all three of the new one in round 2.

| Build | Round 1, s | Round 2, s | Core-seconds | Judged |
| --- | --- | --- | --- | --- |
| `15125bd6` | at most 55.4 | at most 55.4 | 5,005 | No violation, but overloaded |
| `102ecf8b` | 49.0 | over 53 | 5,483 | No |
| `15125bd6` | 48.9 | 53.0 | 5,536 | No |
| `102ecf8b` | 51.9 | over 45 | 5,782 | No |
| `15125bd6` | at most 55.5 | at most 55.5 | 5,207 | No violation |
| `102ecf8b` | 57.3 | over 45 | 6,036 | No |

No round that ended was aborted. The new build was never the quicker, and used 11% more CPU by the medians, in runs that were 5% longer. So it may be slower, by an amount that these runs cannot give.

## Not done

- `real-job-160` with its 40 steps and its full states.
