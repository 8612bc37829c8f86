# Four times the volunteers

**The question that needs several machines.** Do 2,560 real peers, in stages of 320, commit every round near the floor while a site goes dark and returns?
On one machine of 32 cores, the 640 of `commonweal-640-tenth` took 14 cores, their emulated links 7, and the coordinators 1.5, with 9 GB of disk.
Four times that is 90 cores, before states and tunnels. Packets are late once a machine is about half busy, so we take 24 machines of 8 cores, and one for the coordinators.

**The question for a second run** is whether the fixes below bring the rounds near the floor. The first's machines were overloaded, so it has twice as many.

## What the first run found

| What | Why | Now |
| --- | --- | --- |
| The lab took over 20 GB on each machine, and did not start. | It had a table of all pairs of hosts, spares included. | A path is made when it is used. |
| **Twelve leaders came and went in two minutes**, and no round began. | Unmeasured links look alike, so every peer owned. Reports and forecasts held each leader up until it resigned. | Only measured limits call for more owners. |
| 507 plans in 20 rounds | Each death caused a survey, which seated whoever waited. | Newcomers come in batches. |
| Rounds waited up to 40 s for a slow joiner's hand-in. | Only members get a result while it is made. | A joiner listens to its first step. |
| Plans moved 180, 256 and 244 peers out of one stage. | We think that a stage without slow peers looked like a gain. | With states, the more move, the more they must gain. |
| A slow peer received 10 MB for a vector of 5. | A round had about six attempts. | Results wait while a death is likely: 7 to 9 MB. |
| Some slow peers sent 8 to 11 MB. | By reading: fetches went to them after the few owners. | They are asked last, and give 1% of the uplink. |

## The two runs

Each ran once, on virtual machines whose hosts withheld up to half of some cores. **The lab marked both as overloaded.** The first had the first two fixes. We did not time the others apart.

| | 25 machines | 49 machines, `2ebaabae` | Bar |
| --- | --- | --- | --- |
| Stage-rounds committed, right to the bit | 160 of 160 | 160 of 160 | all |
| Median ratio | 1.51 | 1.219 | 1.218, which is 5% over [640 peers](208-cruising-on-a-slow-line.md) |
| p99 | 3.91 | **2.15** | 1.5 |
| Omitted | 0 | **2** | 0 |
| Plans | 507 | 124 | |
| The leader | about 2.7 cores | 2.0 cores, 2.7 at most; 1.4 GB | 4 cores, 4 GB |

In the second run Tokyo went dark in round 10 and returned in round 12. Of its 285 peers, 276 counted in round 14, and churn had gone on meanwhile.
The slowest stages took 56, 53, 53, 58 and 58 s in those five rounds, and 49 to 63 before. The first run had 66, 66, 79, 100 and 97.

Three faults of the second run were mended afterwards, and **those fixes have not run at this scale**:

- The p99 is the round in which the leader died. By reading, its successor did not know who listened, and let slow joiners in half a minute late.
- The omitted were joiners that were made to listen, though they handed in at once.
- When the trainers had finished, leaders resigned again: each order drew a pair for a checkpoint that was already stored.

## What is left

- The leader is not the limit at this size, so the stages' conducting is not spread.
- The swarm rehearses for three minutes before its first round.
- Without states, a plan can still empty a stage.
- `scripts/benchmarks/crowd` has not run on this build, though crowds are now paced and revised less often.
- A month's ledger is bounded by its rules, but we have not measured it: 256 MB of receipts and their plans, and 50,000 enrolments. Each stage's account may have 20,000 lines, which for 125 stages is over 100 MB.
