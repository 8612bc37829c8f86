# One estimator: throughput is the measure

**Problem.** [Rough lines](50-rough-lines.md) took `rough-24` from 24 s a round to 80, and one household's upload took
`household-16` to 64 s. A delay lowered an estimate, the estimate lowered the pace, and the slower link confirmed the
estimate. Gauges, ports, paths and suspects each had rules of their own, and policy wrote to all of them.

Unless a row says otherwise, a figure is one run's median of wait / floor from round 3 on, on a virtual machine of 8 cores.
A "half" scenario has every rate and the vector halved, to fit such a machine. Numbered swarms are those of `lab draw`.
Like runs differ by about 0.03 on steady lines, and by 0.2 on fast rough ones.

## The design

- **Senders report bytes**: for each flow, those offered, delivered and lost. A byte counts as offered once it should
  have been acknowledged, so a delay that stands makes no difference between the counts.
- **Any traffic raises an estimate, and only undelivered bytes lower one.** Delay says which of a flow's links to lower:
  the one whose flows nearly all share it. What no link answers for is the path's.
- **A limit is tried again**, since a paced sender never sees that there is more.
- **Policy reads a `bandwidth.Link`, and may ask for a probe.** It cannot write. Each peer keeps its own estimates for the
  next leader, a lower bound as a lower bound and a limit as a limit.

## Three estimators

The rivals are in commit `a900153`; run the lab with `TRIAL_ESTIMATOR=delay` or `bytes`. *Delay* takes any queue that stands
for a full link, as we used to. *Bytes* reads no clocks, and tells the link at fault from the flows' backlogs alone.

First we recorded all reports of some runs and played them to each, with the rivals carried onto the later estimator. The
cells are the share of downlinks, over time, with a limit under 0.8 of the least that they ever had, and the mean number of thin paths.

| Recording | True thin paths | Ours | Delay | Bytes |
| --- | --- | --- | --- | --- |
| `rough-24` | none | 7%, 0 | 21%, 0 | 7%, 5 |
| 1005, a port | none | 0%, 0 | 30%, 0 | 15%, 1 |
| 1000, fast lines with jitter | none | 40%, 0 | 49%, 0 | 29%, 1 |
| half `mixed-64` | none | 0%, 0 | 0%, 0 | 0%, **491** |
| half `thin-paths-40` | yes | 0%, 13 | 0%, 12 | 0%, 86 |

Delay finds a steady link's limit sooner (60% of them on `mixed-64`, against 30%), and is wrong on rough ones. Bytes cannot
tell which end is at fault. A recording flatters both, as their mistakes do not change the traffic. Live, at that commit:

| | Ours | Delay | Bytes |
| --- | --- | --- | --- |
| `rough-24`, 7 rounds: median, worst | **1.14, 1.30** | 1.35, 1.94 | 1.19, 1.34 |
| the same, four runs on one machine, 80 to 93% busy | **1.30, 1.62** | 1.61, 2.52 | 1.60, and a peer left out |
| half `thin-paths-40`, 6 rounds | **1.25, 1.29** | 1.31, 1.48 | 1.39, 1.43 |

## What the recordings showed of ours

The first version passed `rough-24`, and we took it for done. Then we played back a stage under churn, and twenty random swarms.
Each row is one false assumption.

| Seen | We had assumed | Now | After |
| --- | --- | --- | --- |
| `attrition-80`: 285 cuts and 55 thin paths, all false. Each capped a large owner's share. | A flow whose bytes are 2 s late is cut. Most were limping behind [an uplink that lost 18%](59-steering-an-uplink.md#what-went-wrong). | A cut moves nothing for 2 s. | 0 and 0 |
| The same: a gigabit newcomer stayed at 250 Mbit/s, and owned little. | Probes can take turns. Its turn came after 60 downlinks that did not matter. | The link furthest from what the planner could use goes first, and stays for as long as it shows more. | 630 to 690 Mbit/s in 6 to 9 s |
| 1005 took 1.61, with 429 false paths. | All peers of a site share its port. Here seven of ten did. | A site has two ports. A peer that queues towards all other sites votes on who is behind the same queue. | 1.11 |
| Half `campus-48` took 0.22, for a false port in front of twelve homes. | Flows that all queue have one link in common. Here twelve downlinks were full at once. | The delay of the flows that stay inside is subtracted, and a rehearsal tries a port's limit again. | 0.18 |
| 1016 took 1.37. Its policed downlinks were overfilled all round, with bytes 3 s late. | A full link has a queue. | A downlink is also full if most of its flows lose more than their senders lose elsewhere. | 1.29 |
| 1025 took 2.11, and 1007 1.50. Wandering lines stayed at limits that they had long left. | A trial can begin at 2.5% and double. In a short round, or amid jitter, it never got anywhere. | A new limit is tried by 30%, and by a third as much each time that it holds. | 1.63 and 1.26 |
| Half `thin-paths-40` took 1.41, and ended on flows that mended a loss. | A round can use all of a thin path. | It counts on 0.8, and drops a limit that is not found again in 30 s. | 1.30, and 1.21 with [BBR restarted](59-steering-an-uplink.md#the-kernel) |

**Wrong guesses.** A forecast of 277 hours looked like a link estimated at zero, and was a dead owner. To sort peers into ports
we first asked of each whether its own flows were prompt. The least of a few lags is too noisy for that: it split true ports,
and made 19 false moves in one run. The votes made none in ten recordings. On fast lines with jitter TCP's window is often the limit,
so we tried seven times as many connections. Swarm 1007 went from 1.50 to 1.39, but half `fast-16` from 1.35 to 1.59.

**Two mends did harm at first.** Ports of two peers turned up in front of any two lines with jitter, and took swarm 1018 from 1.23 to 1.91,
so a port needs three again. Believing in none without flows inside would have been simpler, but took two true ports of peers behind NAT from 1.12 to 1.28.
And the first rule for policers put the losses of twenty policed uplinks down to every downlink that they fed: swarm 1036 took 1.44, and now takes 1.22.

## The bars

Each cell has three runs of `swarmweave lab run`, from round 3 on. None broke a promise or omitted a peer.

These are at `bbf26ee`, on machines of 8 cores that ran the first three scenarios side by side, about 55% busy. The two commits took turns.
The old one ran only 8 rounds of `rough-24`, and 4 of `volunteers-16`.

| | Bar | `b454166` | Now |
| --- | --- | --- | --- |
| `household-16`: median | 1.2 | 1.16, 1.21, 1.21 | 1.10, 1.12, 1.12 |
| over the contested rounds | 1.2 | 0.89, 1.18, 1.03 | 1.05, 1.11, 1.04 |
| worst | 1.6 | 4.44, 4.15, 3.47 | 1.20, 1.21, 1.20 |
| worst from the second round after the reroute | 1.2 | 4.44, 2.15, 2.02 | 1.14, 1.15, 1.15 |
| the least that a household kept | 0.3 | 0.28, 0.45, 0.42 | 0.39, 0.39, 0.34 |
| `rough-24`: median | 1.2 | 4.35, 3.33, 3.69 | 1.15, 1.15, 1.14 |
| worst | 1.45 | 4.69, 4.17, 4.95 | 1.37, **1.52**, 1.30 |
| `volunteers-16` | 1.08 | 1.078, 1.086, 1.088 | 1.076, 1.074, 1.074 |
| the same with 0.1% loss, one run | 1.5 | | 1.085 |
| `stale-keep`, the round of the fall | no slower | 1.21, 1.25, 1.17 | **1.32**, 1.20, 1.22 |
| `stale-drop`, the same | no slower | 2.13, 2.06, 2.13 | 2.06, 2.04, 2.06 |

These are at `6b7339e`, in turns on one machine of 32 cores, with 10, 5, 6 and 1 rounds. Its host was busy with other work.
A star marks a run in which the emulator was overloaded, and whose times mean little.

| | Bar | `b454166` | Now |
| --- | --- | --- | --- |
| `fast-16` | 1.22 | 1.24, 1.29\*, 1.28 | **1.28, 1.37\*, 1.25** |
| `mixed-64` | 1.15 | 1.19, 1.47\*, 1.20 | **1.32\*, 1.26, 1.22\*** |
| `thin-paths-40`: median | 1.25 | 1.33, 1.33, 1.40\* | 1.22, 1.21, 1.19\* |
| worst | 1.5 | 1.69, 1.42, 1.65\* | **1.58**, 1.25, 1.35\* |
| `campus-48`, round 1 | 0.2 in ten starts | | 0.18, **0.31\***, 0.19; only three were made |

**`fast-16` has gained nothing, and `mixed-64` is slower than it was**, by about 0.05. Headers, the hash, the last round trip and the commit alone
make 1.2 of [such a short round](59-steering-an-uplink.md#the-fixed-costs). In `mixed-64` all 64 peers own, so most flows have a frame or two a second,
and results wait for the last of them. Its rounds end a second after the forecast. With 0.1% loss we ran only half of it, which took 1.44 against 1.41.

**The simulator's rough story** passes 99 of seeds 1 to 100, and 994 of 1,000 from 50,000, where 23 of 100 failed before. Every failure is a round of
1.9 to 2.6 floors, and none omits a peer. In two, a line's first stall is taken for a death, and the result is sent again. We did not trace
the others (34, 50148, 50189, 50391 and 50506). The three that we looked at have a household's upload.

**The rough soak misses its bar.** `lab soak --rough --minutes 30 --peers 32 --seed 7` made 283 rounds with 432 faults and no wrong average, but five omitted somebody.

- Round 27 lost all coordinators, and the next refused seven peers for showing no sketch. Their reports had come before their hellos. That is mended.
- Round 139 dropped a peer with a household as too slow. Rounds 24 and 157 left out one that had been cut or throttled just before. We did not trace round 193.
- **Two peers were told too late that they had been dropped**, which breaks a promise: after 10 and 20 s. Their uplinks had been throttled to 0.1 and 0.2 Mbit/s, at
  which a router's buffer holds five to ten seconds. We believe that the line to the coordinator was stuck in it. That is not mended.

**Left open.** A limit that was found while a machine was short of CPU stays until traffic or a probe comes near it. In `few-owners-120` up to 30 downlinks
stayed far too low. A site can have only two ports. A fast line with heavy jitter is held by TCP's window, and still passes for a slow one.


## Forty random swarms

We ran `lab draw --seed N` for seeds 1 to 40 once, at commit 270d897, and had not looked at them before. Each had an 8-core VM to itself, though draws are sized
for 32 cores. A star marks a run that overloaded the emulator. The figures are the median and the worst round, in floors.

| Seeds | | | | | |
| --- | --- | --- | --- | --- | --- |
| 1-5 | 1.18, 1.23\* | 1.27, 1.35\* | 1.34, 1.37 | 1.09, 1.10 | 1.19, 1.24\* |
| 6-10 | 1.08, 1.08 | **1.56**, 1.78 | 1.30, 1.50 | 1.38, 2.05\* | 1.13, 1.21 |
| 11-15 | 1.20, 1.37 | 1.40, 1.93 | 1.14, 1.15\* | 1.39, 1.47 | **1.54**, 1.68 |
| 16-20 | 1.26, 1.78 | 1.08, 1.08 | 1.21, 1.24 | 1.13, 1.15 | 1.17, 1.29 |
| 21-25 | 1.21, 1.24 | 1.12, 1.13 | 1.34, 1.45 | 1.17, 1.23 | 1.21, 1.28 |
| 26-30 | 1.35, 1.45 | 1.17, 1.31 | 1.24, 1.31 | 1.14, 1.30 | 1.12, 1.30 |
| 31-35 | 1.11, 1.21 | 1.14, 1.15 | **2.15**, 2.37\* | 1.09, 1.17 | 1.24, 1.28 |
| 36-40 | 1.11, 1.19 | 1.20, 1.26 | 1.37, 1.50 | 1.29, 1.34 | 1.24, 1.44 |

**The bar is missed.** The median of the medians is 1.204, and three are above 1.5. No promise was broken, but seed 7 omitted a peer in its first round: a Wi-Fi line
behind a shared port was dropped as too slow, at 1.1 Mbit/s.

The code from before this work (b454166) ran the first ten, less the line `values: uniform`, which it does not know. We stopped seeds 7 and 9 after five minutes, and have no figure for them.
It is slower on four seeds, about as fast on three, and faster on seed 5.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 8 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 1.17, 1.20 | 1.87, 2.25 | 1.46, 1.49 | 1.10, 1.11 | 1.12, 1.15 | 1.11, 1.15\* | 1.49, 1.64 | 1.42, 1.46\* |
| Now | 1.18, 1.23\* | 1.27, 1.35\* | 1.34, 1.37 | 1.09, 1.10 | 1.19, 1.24\* | 1.08, 1.08 | 1.30, 1.50 | 1.13, 1.21 |
