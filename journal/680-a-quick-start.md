# A quick start

**The problem.** `real-job-160` made its first commit after 76 s. Its peers were ready after 50, and 38 of those were rehearsals: seven stages for 10 s, the eighth alone for 10 s more, and then two further plans with a rehearsal each.
The ledger and the joining take 11 s, and links show their rates within 4 to 6. With a second to gather and two to plan, the least is about 19 s.

## What is kept

- **Turns are even.** Stages take as many turns as there are 128 peers, rounded. So 160 rehearse at once, and 640 in five turns as before.
- **A pipeline with ten peers a stage rehearses once**, and begins with the first plan from that. Smaller stages still try up to two more plans: three partners cannot fill a line that is 2.5 times as fast as theirs. It read 43 to 93% after one rehearsal, and 62 to 95% after three.
- **A sender's word that its uplink was full lets it rest.** [186](186-the-real-jobs-bottlenecks.md) added the second plan because the first kept 35 to 45 at work. I took that for noise in the rates, but with 25% of noise the planner still chose the right 32 in six seeds of six.
  The cause was one or two lines of 100 Mbit/s that the estimator had never found full. Such a line may not rest, the step then waits for it anyway, and so its whole kind is put to work: 16 s were predicted in place of 12.

`real-job-160` ran three steps with no faults and states of 20 MB, in turn, on a machine of 32 cores that ran nothing else. The second build also has [681](681-placing-for-runs.md) and [682](682-one-scheduler.md), which hardly touch the time until peers are ready.

| Seconds | Before | After |
| --- | --- | --- |
| All peers are ready | 50.1, 49.0, 41.0 | 26.3, 24.5, 23.7 |
| The first commit | 77.0, 71.9, 63.1 | 50.7, 47.5, 48.5 |
| Peers at work | 32, 31, 32 | 31, 32, 32 |

**The bar of 45 s is missed by 3 to 6 s.** The first step takes 21 s by itself, as it fills an empty pipeline on cold connections, beside the second. Nothing was run with 640.

## What lost: sounding each uplink

`c52a4d8d` drops the round's pattern. Each sender fills its uplink through up to 16 partners, and falls silent once its limit has stood for 1.5 s. Among 40 peers that read 84 to 101% of every fast line within 4 s.

On a quiet machine, three runs of 160 were ready after 21.0, 23.9 and 23.8 s, against 49.4, 52.0 and 51.5. But **each had fast lines that read 9 to 23%**, where the round's pattern had none under 65.
Unknown downlinks are offered twice what they have shown, so all of a sender's partners overflow at once. A far sender then loses packets on every flow, and takes that for a policer on its own line.

Three cures did not help enough, in stages of four:

| | The worst line, % of its rate |
| --- | --- |
| Known downlinks are filled to 60% only | 33 |
| Strong uplinks then get a turn alone, and are pressed to half as much again | 13 to 17: one that reads low does not count as strong |
| All get a turn | 11: its connections are still stalled by their losses |

The round's pattern is gentle because no flow goes faster than the round needs. It takes the full 10 s, and the sounding's stragglers took 8 to 10 as well.
