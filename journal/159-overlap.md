# Overlap

## The problem

The real job's step was 24 s of microbatches and then 25 s of averaging. Coding both shortens each, but each still leaves the links
idle for much of its time: the microbatches while eight stages fill and drain, the round while it waits for its slowest stage.

With P from the first deal to the last gradient and R from the hand-ins to the result, two open steps give a step of
max(R, (P + R) / 2, the links' time for both). For the 32 fastest peers of `real-job-160` the links need about 9.5 s.

## Which state a step is computed on

| Option | Why not, or why |
| --- | --- |
| Each trainer uses the newest that it has | Replicas differ, so a microbatch's gradient depends on its route. |
| The state holds the last two look-aheads, so a joiner can enter either step | Checkpoints grow by a third, and moving them is the largest risk already. |
| The conductor chooses for each step | A new leader would have to take peers' word for it, or wait for one more write. |
| **The ledger implies it**: two steps back, but one after an abort | Chosen. One rule covers diverged replicas, ties and rollbacks, as all of them abort. |

It costs the next step's work at each abort, and one aborted step when a whole stage restarts. Only the last option was built.

The conductor's pipeline state moved from the seats into a passage for each open step, and the station's into a shift. No overlap is
the case of one passage. Rounds, votes and checkpoints did not change, as a hand-in still names the last committed state.

## Sharing a link with the round

These are single runs of seven steps, on `real-job-160` without states or churn, on a machine that was 72 to 86% busy.

| Who waits for whom | Peers | Slowest round, s | Step, s |
| --- | --- | --- | --- |
| The round waits for every parcel, as before (all 160 peers, with states and an older placement) | 160 | over 60, and two members dropped | 63 |
| Parcels also wait for the round, up to two thirds of the time | 56 | 14 to 16 | 15.3 to 17.3 |
| **Each waits only in proportion to what it has sent** | 32 | 4 to 6 | 10.4 to 13.6 |
| Its first step, which no other overlaps | 32 | 4.3 | 18.7 |

The second row was a wrong guess. The round's pacer believed in a slower link than the station did, so it stayed in debt, never sent,
and the station had nothing to yield to. In two of its steps only the same 32 peers worked, and those took as long.

The first whole run, with states and churn, had a median of 18.9 s. Most rounds took 2 to 6 s, but nearly every step had one of 11 to 32 s.
Those that were examined had a 10 Mbit/s peer: one that took a full share of microbatches beside its own upload, or one that
the round waited 26 s for, to hand in a weight of 0. So a station now offers only the link that its round leaves, and no round waits for such a peer.

With both, ten steps had a median of 14.5 s, a worst of 16.7 s and 76,000 tokens a second, on a machine that was 91% busy. The two were not timed
apart, placement had changed too, and no worker died. Stages of fast peers averaged in 2.5 to 5 s. The two that had a 10 Mbit/s worker took 7 to 14 s,
and 5 to 6 s in the last step, with no microbatches beside them.

## Routing constants

In made-up time, with eight stages of the real job's faster links, a step's microbatches took 14.2 s, where the links need 8.9.

| Change | s |
| --- | --- |
| A window of 1.0, 1.5 or 3.5, not 2.3 | 15.2, 13.7, 14.2 |
| Gradients before activations | 13.95 |
| 90% of a neighbour's downlink, not 70% | 13.7 |
| An end game twice as long | 13.95 |
| A window of 1.6 and 90% together | 13.95 |

None gains over 4%, and they do not add up, so all were left as they were.

## What is left

When trainers hang for good, each plan that tries to mend a stage begins two aborted steps later, not one. With `--ahead`, the story
`hangs` then misses the judge's 90 s in seeds 1000, 1078, 1108 and 5038, and its 30 s for a step's microbatches in 1103. Seed 1027 of `archive` is
too slow for its checkpoints, with steps of 16 s.
