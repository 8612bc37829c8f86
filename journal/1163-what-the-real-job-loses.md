# What the real job loses, once it is well placed

**The aim** is 400,000 tokens a second for `real-job-640`, which is 10.2 s a step. **It is missed.** With [the new placement](1162-links-as-measured.md) steps 4 to 14 took 13.7 s in one run, and 15.0 before it. That run has other changes too.
Its calm steps took 12.2 s. The first plan now rests the right 512, and needs no move.

| A calm step, s | |
| --- | --- |
| [The limit](1160-a-pipelines-limit.md), in which resting peers own and vectors have 2.66 bits | 6.1 |
| The bytes on the mean uplink of a middle stage | 7.0 to 7.7 |
| Those on the busiest uplink of each | 7.9 to 10.1 |
| The planner's prediction | 9.5 |
| Measured | 12.2 |

- **The stages are even**, to 5% either way. The plan from the true links is no better.
- **Thin paths seldom bind.** In two runs the fullest path needed 3 to 8 s a step, and its receiver was usually in time.
- **Single workers end late.** A stage's last forward pass comes up to 10 s after that of its usual worker, on a line of 1 Gbit/s more often than not. So the links are 60% busy, where the aim needs 72%. Why those are late was not traced.

## Not tried

- **Resting peers could own.** Their lines of 50 and 100 Mbit/s could carry all owners' bytes in 4.4 s, which would take a seventh off the workers' links. The conductor asks for guests only if a round by itself would be shorter.
  Each stage would have about 28 more owners whose deaths it must repair.
- **A smaller least share for slow lines.** At 6% of an uplink in place of 15%, the model gains 1% for `everyone-640`, and 6% in a swarm whose slowest lines need 4 s for one bit a value.
  The model underrates such lines: that swarm took 10 to 12 s a step with them and 7.8 without, for a predicted 6.3 and 5.4. So the planner may keep lines at work that should rest.
