# The bars of faults, on the final code

The build is `3053e163`, and the old one `009f696a` under the same lab. Seven runs at a time had two to six cores each of an idle machine of 32, which was at most half busy. Under 0.1% of the packets were late.
A list has the scenario's own seed, 9451 and 9452. The judge found no violation in any run that it saw.

| | Mean step, s | Longest gap, s | Aborted | Besides |
| --- | --- | --- | --- | --- |
| `worst-moments-48` | 8.1, 8.4, 8.5 | 14.5, 17.5, 15.9 | 0 of 108 | No microbatch is lacking, 1% is redone, and 98 to 100% work. [The old step](510-the-scores-of-goodput.md) aborted 7 of 33 |
| `polite-12` | 7.2, 8.2, 8.4 | 8.3, 10.5, 12.5 | 0 of 45 | Before the first goodbye a step takes 4.7 to 6 s, and with all four gone 7 to 9 |
| The same, old build, one seed | 10.8 | 22.7 | 2 of 15 | 30% is redone |
| `one-slow-computer` | 2.9, 2.9, 2.9 | 3.0, 2.9, 2.9 | 0 of 36 | |
| `churn-42`, calm | 10.7, 10.6, 11.7 | 11.8, 11.9, 12.6 | 0 of 33 | |
| The same, old build | 13.3, 12.8, 12.4 | 14.5, 14.0, 14.0 | 0 of 33 | |
| `churn-42`, with 10% churn a minute | 17.2, 15.6, 16.4 | 28.4, 29.0, 26.5 | 0 of 152 | **Goodput is 63%, 68% and 72%**, where the aim is 75% and the old build had 31% |

- A limit of 15 minutes ended the last row's runs after 48, 53 and 51 of their 60 steps. So they are timed by the lab's log, and **were not judged**.
- Their goodput is against the same seed's calm step. Against the old build's it would be 77%, 82% and 76%.
- `polite-12`'s longest gaps are within twice each run's median step. In one seed that is over twice the step of all twelve, but it came when a quarter of them had left.

## `everyone-160` and `real-job-160`

| Calm, with seed 9451 | Build | Steps | Mean step, s | The aim | Tokens a second | At work | On slow lines | Late packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `everyone-160` | `6cf2f2e1`, before a rebase | 12 | **7.35** | 7 | 418,000 | 100% | 13% | 0.7% |
| `real-job-160`, whose first commit came after **49.7 s** | `3053e163` | 9 | **10.66** | 9 | 96,000 | 20% | 0 | none |

Neither was run with its faults, nor with more seeds: the next section says where that time went.

## A quarter of an hour that measured nothing

I first ran ten such labs at once without dividing the cores. Each emulator starts a real-time thread for every two cores that it sees, and each takes 5% of one in idle. The machine was 98% busy, and steps took up to five times as long.
**The lab called none of them overloaded**, as emulators go first, and so no packet was late. Give each lab its own cores with `taskset`, and read the report's share of busy cores too.

So starved, `worst-moments-48` with seed 43 aborted its seventh step, as no microbatch got further for a minute. That was not traced. The new build's other runs, of 209 steps, aborted none, and the old build's aborted 18 of 69.
