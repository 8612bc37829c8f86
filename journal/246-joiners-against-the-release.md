# Joiners, against the release

**Question.** Among 80 peers with 1% churn a minute, do joiners work no later than on `6bd6e28e`, and does no step wait for a checkpoint?
[One run each](131-a-peers-side.md#joiners) had said yes.

**Method.** `swarmweave lab run scenarios/joiners-80.yaml --seed N`, with each release's own lab. The two runs of a seed ran side by side on 32 shared cores, 61 to 71% busy.
A joiner's time runs from its start to its first hand-in that counted, by `history.jsonl`. All six runs were right to the bit.
Three joiners that came in the last 10 s are left out.

| Seed | Build | Joiners | Median s | Mean s | Worst s | Median step s | Longest step s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 31 | `6bd6e28e` | 16 | 12.0 | 11.1 | 18.0 | 11.3 | 15.2 |
| | `dac5d72f` | 15 | 10.7 | 11.6 | 31.1 | 10.0 | 23.2 |
| 32 | `6bd6e28e` | 16 | 11.9 | 10.6 | 15.4 | 11.5 | 13.4 |
| | `dac5d72f` | 16 | 11.3 | 11.9 | 24.2 | 10.2 | 13.7 |
| 33 | `6bd6e28e` | 12 | 13.1 | 12.8 | 15.2 | 11.7 | 14.8 |
| | `dac5d72f` | 12 | 11.5 | 12.6 | 24.3 | 10.4 | 14.3 |

**The median joiner is sooner, and the slowest line is later, so that is a miss.** Eight of the scenario's nine fixed joiners were no later in any seed, as they wait for one step and steps are shorter.
The ninth has 6 Mbit/s down, and took 24 s against 15 each time. The state alone takes it 8 s. It must also fetch the results since the checkpoint, where the release gave it a save of the last step, and so it misses one more step.

**No step shows a wait for a checkpoint.** Every fourth step had one. The steps' medians at the four places of that cycle lie within 0.5 s of each other, as the release's do within 0.4 s.
Each run's longest step is the one that waited for a joiner on such a line.
