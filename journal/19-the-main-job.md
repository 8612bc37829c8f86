# The main job, in full

`commonweal-640` is 640 peers in 8 stages, with 50 MB vectors, 38 rounds, and churn and faults throughout. One machine
cannot shape that much traffic. It ran twice, each time on 41 virtual machines:

    swarmweave lab run commonweal-640.yaml --out out/main --hosts … --host-index N

| From round 3 on, 288 stage-rounds | First run, a few fixes before `5ec6666` | Second run, `fae1e68` |
| --- | --- | --- |
| median | 45.6 s, 1.13 | 44.2 s, **1.10** |
| **p99** | 57.5 s, 1.43 | 52.8 s, **1.31** |
| worst | 63.3 s, 1.57 | 56.8 s, 1.41 |
| faults | 188 | 182 |
| violations | 1, below | none |
| machines | 8 cores, at most 57% busy | 6 cores, 30 to 58% busy, and 78% at one's peak |

In both, all 304 stage-rounds committed, every average was right to the bit, and nobody was omitted. The p99 of 288 is
about the third worst figure of one run, so expect it to move. Over all 304 the second run's figures are the same.

## What the first run showed

**A joiner was told late.** It handed in for a step that had just been decided, and its plan began two steps on. A peer
without a seat knew nothing of any step, so its trainer waited 45 s to hear `dropped`. The judge allows 10. Rounds in
the small scenarios are too short to show this. Now an order says where a waiting peer's stage stands, and the peer
reads the receipt at once (`TestAJoinerHearsOfAMissedStepBeforeItHasASeat`).

**The tail is late deaths.** Each of the twelve worst stage-rounds had a retry. A peer that dies in the last seconds,
with its parts unsafe, costs everybody a second download, and those took 10 to 19 s. Two causes are known:

- Plain rounds wait on 10 Mbit/s uplinks and never fill a downlink, so the estimates that pace a repair are low.
  Such links are now tried in leaps when a repair begins (`Gauge.Urge`). Round 2 of `seven-deaths` went from 53.3 s
  to 47.7 and 50.1.
- Freed chunks went to the owners that had less than their share. Late in a round that is the wrong question, since
  all of them are nearly idle: in `mixed-64-faults` one owner got all of a cut peer's slice, and took 7 s over it.
  They are now spread by share. That round took 17.6 s before and 13.6 after, in one run each; but the same cut
  has taken from 8.1 to 17.6 s, so this is not proof.

## What the second run showed

The median fell with [better pacing](08-pacing-and-measuring.md), and the tail with [the last flow](36-the-last-flow.md).
A hundred stage-rounds had a retry, and only six took over 50 s. Three of those are the round in which 5% die at once.
Five of the six had a death after 33 s, and went on for 7 to 18 s after the last drop.

On one machine the same download takes 6.5 s, and **we have not explained the rest**. There are two suspects:

- The machines' own network. Some gigabit peers were measured at 130 to 160 Mbit/s, and two such machines of 4 cores
  moved only 0.7 Gbit/s between them. The lab counts late packets, but cannot see a slow tunnel.
- Downlinks that are believed too slow. A few lines of 200 and 300 Mbit/s stood at 26, which would make the download 15 s.
  On one slow machine, downlinks believed at 55 Mbit/s did double a repair, and `Gauge.Urge` did not lift them in time.

Filler on idle downlinks during plain rounds would measure them. That was tried, and [the second suspect was the one](49-the-last-download.md).

## Sizing the run

A trial on 40 machines of 4 cores was overloaded, though its three rounds had a median of 1.12.
