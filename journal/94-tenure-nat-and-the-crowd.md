# Who stays, who can be dialled, and the crowd's lost step

## Each peer's own risk

The forecast and placement take a chance of dying for each peer, but the conductor gave all the same.

| Option | |
| --- | --- |
| Count each peer's own departures | Not built. Most volunteers leave once, and then there is nobody to be wary of. |
| A fixed law, such as a risk that falls with age | Not built. Where deaths strike at random it would be false, and nothing would say so. |
| **Learn what tenure says in this run** | Kept. |

Peers are sorted into nine classes by how long they have been there without a break. At each death, the victim's class has *seen* one, and every class
*expects* its share of one. A peer's risk is its stage's, times seen over expected, as if three more deaths had shown no difference.
One that keeps leaving and coming back is always young. Where a quarter of the peers come and go, a newcomer is soon held to be over ten times as frail as the
rest, and where deaths are random, all stay within a factor of 1.5. A new leader learns it anew.

**It has shown no gain.** In the simulator's story `fickle`, three in five of the first peers stay throughout. The planner also got one more candidate, which
leaves out the owners that are twice as likely to die as others (`9604527`). These are waits over the floor, on the same seeds:

| | All alike | With the learning and the candidate |
| --- | --- | --- |
| The usual mixes, 60 seeds: median, p99 | 1.35, 2.25 | 1.35, 2.20 |
| Half of the peers are fast, 30 seeds: p75, p90 | 1.25, 1.60 | 1.25, 1.60 |

I had expected frail owners to be the cost. My reading is that mirrors have made an owner's death cheap already, and that what remains is the second result after
any member's, which no choice of owners avoids. The candidate is removed. The learning stays, so that risks are priced by what the run has seen.

## A joiner takes a silent peer's place

A peer that has died keeps its seat for 30 s, in case it is only restarting, and placement counted on it for that long. In a run of 16 volunteers with
states of 600 MB, one death and one newcomer caused three moves where none was needed. Counting a silent peer as gone at once would move somebody for
every restart. So only joiners are placed as if it were gone, and it is itself moved nowhere. That holds for pipelines, whose stages are in step.

## A holder that is behind

The audit once saw a plan move the only current replica of a stage, whose four others had just come back four steps behind. The pipeline stood for 45 s.
Placement had taken every holder of a snapshot for a copy that can work. Those that are behind now count only if all of their stage's holders are.
That has a unit test, and the audit's run was not repeated. The four also fetched each result from that one slow uplink, and none from each other, which is not mended.
Nor do idled peers work while the others of their stage are there but behind.

## Owners behind NAT: not built

A peer behind NAT could own only for members that can be dialled. This is the most that it could gain: the floor of a round if every such peer owned
for all those members, in any stage, with no hop and no round trip.

| | Rounds whose floor falls by 5% or more | The largest fall |
| --- | --- | --- |
| Ten scenarios, with `scarce-240`, `few-owners-120` and `pipeline-640` | none | 0.0% |
| 200 drawn pipelines (seeds 2000 to 2199) | 22 | 36% |
| The same within the bounds on groups | none | 4% |
| 200 drawn swarms of one stage | 32 | 42% |
| The same within the bounds on groups | 7 | 34% |

Chunks are owned for a group, so the owner's group must hold nobody else behind NAT. That takes a stage with at most one such peer, or one large
enough for a group of 16 that can all be dialled, beside another of 16. Where owners are scarce it is mostly because few can be dialled, and then there are few to serve:
`few-owners-120` has four in a stage. So about one swarm in fifty could gain. For that, placement would need a new kind of group, the planner owners
that suit only some groups and no mirror behind NAT, and relays another choice. These are floors, not runs.

## One search for few owners

`Cut` had a loop of its own for large stages. It now shares `widen` with `bestDeal`.

## Why the outline stays

The outline in `forecast/butterfly.go` is still a second arithmetic. A forecast charges each owner for each member, and an outline must be linear in the
members, as a search makes some 300,000 of them. At 2 ms for a cut, a plan would take ten minutes of one core, and it may take 2 s of four.
So `TestAnOutlineCostsWhatThePlannersCutDoes` holds the two together. It had [only plain stages](78-placing-by-the-forecast.md), and now has 200 of each of five kinds.

| The round's end with its risk | Median | Worst | Beyond 15% | The test allows |
| --- | --- | --- | --- | --- |
| Plain | 1.4% | 12% | 0 | 0 |
| Mixed precisions | 1.7% | 13% | 0 | 0 |
| Treated as large | 2.2% | 24% | 4 | 10 |
| Half of the members share a link | 1.5% | 31% | 6 | 10 |
| Those are also a group | 2.3% | 72% | 27 | 40 |

So **the two do disagree**, and the limits of the last three rows only keep that from growing. In the worst cases behind a shared link, the planner finds a better
cut than the outline knows of. In those of large stages, it keeps to fewer owners than the outline counts on. Thin paths and guests are not compared.

## The crowd's lost step

One run of [`scripts/benchmarks/crowd`](80-large-stages.md) saw 95 of 96 steps commit, and its logs were not kept. The made-up volunteers went home 10 s after the last round
opened. So that round alone had a time limit, while a chain of deaths had drawn an earlier one out to 15.7 s without harm.

The deaths of that run follow from its seed, and their stages are chance. Dealt to the stages 2,000 times by the crowd's own rule, they take the last round past 10 s in
17% of the deals if a death is acted on after 1.5 s, and in 84% if after 3 s. The conductor does some of each, and it was one run in three. That is the evidence for the
cause: the failure itself was not seen again.

The volunteers now stay, and go on dying, for 30 s more. The judge says how many steps needed that, and how long whole steps took.
These runs of `scripts/benchmarks/crowd 10000 8 6 SEED` had an idle machine of 32 cores, and no step needed the extra time.

| Seed | Steps committed | Commit: median / p99, s | From the leader's death to the last stage, s | The longest step, s |
| --- | --- | --- | --- | --- |
| 1 | 48 of 48 | 0.57 / 0.98 | 4.9 | 9.1 |
| 2 | 48 of 48 | 0.45 / 1.08 | 4.2 | 8.2 |
| 3 | 48 of 48 | 0.49 / 0.98 | 5.0 | 9.0 |

## Twenty more pipelines

Placement's model was last changed in `76faa9c`. Seeds 3001 to 3020 of `lab draw --pipeline` were run on `851ce41`, once each, alone on a virtual machine of 4 cores
with the peers' disks in memory. Each had five steps as planned, and three placed by chance on the same machine. Nothing was tuned on them.

    swarmweave lab draw --pipeline --seed 3001 > drawn.yaml
    swarmweave lab run drawn.yaml --out out/planned --rounds 5
    swarmweave lab run drawn.yaml --out out/random --rounds 3 --placement random

| Median steps | |
| --- | --- |
| Predicted within 10% | 18 of 20. Seed 3008 was predicted 11.0% too long, and 3011 10.9% too short. |
| The mean error, and with its sign | 5.0%, +0.2% |
| The old model (`c8adfd9`), for the same plans | 18 of 20; 5.6%, +1.4% |
| Random placement over planned, both with weighted microbatches | 0.92 to 1.44, and 1.13 on average |
| **Planned lost** | **1 of 20**: seed 3013 took 20.2 s, and 18.7 by chance. Over the first three steps alone it lost 4, the other three by 2% or less. |

No promise was broken, nobody was omitted, and every round committed. Eleven of the planned runs had a death. The lab called four of the 40 runs overloaded
(both of 3003, and the random ones of 3011 and 3016), and they are counted. Two plans idled peers, which the old model was told have no trainer.

In 3013 the first plan was made from the rehearsal's figures, and its true links allowed 19.4 s where a fresh plan's allow 18.3. A replan moved four peers, and the last step
took 18.9 s. The random layout was predicted at 20.6 s, and was 9% faster than that. So both the estimates and the model had a part in the loss.

The new model predicts these swarms no better than the old, to within what 20 runs can show, and placement is worth what it was.

## Where placement stands

These are the bars that the work of journals 78, 79, 93 and 94 set itself, each with its newest figure. Misses are bold. Scenarios are run with
`swarmweave lab run FILE --out DIR --seed N`. A commit marked "by" is the one that recorded the figure, which was measured shortly before it.

| | Wanted | Measured | Commit | How |
| --- | --- | --- | --- | --- |
| 1. `scarce-240`: median stage-round and median worst stage over the floor, and median step | 1.25, 1.5, 37 s, on three seeds | **1.60, 1.60, 44.1 s, on one** | by `6c762e0` | Seed 302, `--rounds 5` |
| 2. `few-owners-120`: undisturbed steps, and their slowest stages | 20 s, 12.5 s | **19.6 to 24.7 s, 11.0 to 15.0 s** | by `688dd80`, before leads | Seeds 201 to 203 |
| 3. `pipeline-640`: undisturbed steps | 36 s | **Not run.** The model says 37.9 s, and the last run had 38.9 to 41.3. | by `3ea689b`; `b03e07e` | `swarmweave plan` |
| 4. Drawn pipelines: predicted within 10% | 18 of 20 | 18, and the old model 18 | `851ce41` | [Above](#twenty-more-pipelines) |
| Planned loses to random | Never | **Once.** The gain over weighting alone is 13%. | `851ce41` | The same |
| 5. `sunset-60`: the worst step over a fresh plan's, and from the third after the last change | 1.6, 1.15 | 1.35, 1.11 | by `3ea689b`, when leads had to save only 1% | Seeds 21 to 23 |
| `slowdown-48`: the worst step | 1.6 | 1.54 | The same | Seeds 21 to 23 |
| 6. A plan and a replan for 640, on 4 cores | 2 s, 1 s | At most 1.22 and 0.70 s | `9ec5731` | `go test ./internal/lab/planning -bench 640 -benchtime 6x -scenarios FOLDER` |
| Above exhaustive search | 2% | At most 0.2%, in 36 swarms | `bad5145` | `go test ./internal/placement -bench Exhaustive -benchtime 36x` |
| 7. 10,000 in 8 stages: steps committed, p99 commit, and all stages after the leader's death | All, 2 s, 10 s | 144 of 144, 1.08 s, 5.0 s | by `5b2bb90` | `scripts/benchmarks/crowd 10000 8 6 SEED`, seeds 1 to 3 |

The benchmark of the sixth also shows a weakness. Its replans are predicted 10 to 12% slower than fresh plans, where they once were 2.7% at most. They idle about 295 of 608
peers, as their first plan did, and the fresh ones idle about 233 and give 165 leads. The cutoff for idling is chosen before any lead is given, so the choice cannot see that gain.
