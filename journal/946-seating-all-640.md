# Seating all 640

**The problem.** One build [rested all 288 slow lines of `everyone-640` in one run](821-all-640-at-work.md), and only the slowest in another. From the true links the planner rests nobody: it expects 6.49 s with all, and 6.45 s without the slowest.
So errors of measurement decided who works, and a rest is seldom undone, as that takes a whole state through the line.

**The change.** With overlap, resting a share of the volunteers must gain half that share of the step, where it had to gain a tenth.
Since then one run of `everyone-160` and one of `everyone-640` have seated all. **Another of 640 still rested its lines of 10 Mbit/s**, which are 15%.
**It buys volunteers at work, and no speed:** see [the runs of 640](945-the-last-runs-of-640.md).

- From the true links, the plans of `real-job-160`, `real-job-640` and `worst-moments-48` are as quick as before. So are those of eight drawn pipelines, and a ninth's is 0.8% slower.
- The same toll without overlap woke 20 lines of 10 Mbit/s beside a dense 1.3B model only to make them spares, at 8% of the step. A test caught that.
- I guessed that lines which read 30% low explain the old rests. They do not: in a small case they had to read 60% low, with trainers a fifth quicker. The true cause was not found. A few lines that read far too low may rest their whole kind, which was not checked.

## What was tried for speed, and gained nothing

Each is one calm run on an idle machine of 32 cores, with small states, and unjudged. A figure is the mean of steps 4 to 7, 9 or 10. **Differences under 0.5 s mean nothing.**

| Half of `everyone-160` | Step, s | Last hand-in, s | All hold the result, s |
| --- | --- | --- | --- |
| As it is | 6.9 | 9.5 | 13.4 |
| Rounds have three quarters of a full link, and slow lines keep a reserve 2.4 times as large | 7.0 | 11.0 | 13.6 |

The times count from the commit that lets the step open. The round fell from 3.9 to 2.6 s, and the microbatches took as much longer. The busiest trainer computes for 6.3 s, so little is left to gain at that size.

Next I suspected the leader. Four stages of 80, with tiny activations, fit one machine. A leader with two threads then has the load that one with four has at 640.

| 320 peers | Step, s | Leader's cores | Median tick, ms |
| --- | --- | --- | --- |
| Eight threads | 6.1 | 1.37 | 21 |
| Two threads | 6.6 | 1.08 | 20 |
| And garbage is collected a quarter as often | **9.2** | 0.95 | 17 |
| And stages of over 48 are planned as large ones, with few owners and no guests | 6.7 | 0.88 | 17 |

- The medians are of the ticks that took over 10 ms, which were most. The profile is flat: decoding reports takes 16%, the stages' ticks 16%, the step's `lead` 14%, and garbage 10%. None was worth a change.
- With few owners the last hand-in came 0.9 s sooner, and the round ended no sooner.
- **The run of 9.2 s is not explained.** Some fast workers had twice their usual microbatches, and computed for 9.8 s, in every step. That looks like one weak stage, and not like garbage. Its logs were lost, and two more starts, which showed their plans, were even to within a quarter.
- Deaths in large stages are noticed in 1.2 to 2.4 s already. It takes 3.4 to 5.4 s only until a new leader has seen a few.
