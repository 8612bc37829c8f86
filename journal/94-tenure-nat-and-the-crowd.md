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

The outline in `forecast/butterfly.go` is still a second arithmetic. A forecast charges each owner for each member, and an outline must be linear in the
members, as a search makes some 300,000 of them. So a test still holds the two together, [as before](78-placing-by-the-forecast.md).

## The crowd's lost step

One run of [`scripts/crowd`](80-large-stages.md) saw 95 of 96 steps commit, and its logs were not kept. The made-up volunteers went home 10 s after the last round
opened. So that round alone had a time limit, while a chain of deaths had drawn an earlier one out to 15.7 s without harm.

The deaths of that run follow from its seed, and their stages are chance. Dealt to the stages 2,000 times by the crowd's own rule, they take the last round past 10 s in
17% of the deals if a death is acted on after 1.5 s, and in 84% if after 3 s. The conductor does some of each, and it was one run in three. That is the evidence for the
cause: the failure itself was not seen again.

The volunteers now stay, and go on dying, for 30 s more. The judge says how many steps needed that, and how long whole steps took.
These runs of `scripts/crowd 10000 8 6 SEED` had an idle machine of 32 cores, and no step needed the extra time.

| Seed | Steps committed | Commit: median / p99, s | From the leader's death to the last stage, s | The longest step, s |
| --- | --- | --- | --- | --- |
| 1 | 48 of 48 | 0.57 / 0.98 | 4.9 | 9.1 |
| 2 | 48 of 48 | 0.45 / 1.08 | 4.2 | 8.2 |
| 3 | 48 of 48 | 0.49 / 0.98 | 5.0 | 9.0 |
