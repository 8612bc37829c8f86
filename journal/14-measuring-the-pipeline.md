# Measuring the pipeline

## The prediction was a fifth too low

[The cost model](10-the-cost-of-a-step.md) was written before any pipeline ran. Four small swarms then took 20 to 34%
longer than it said, all by about one more fill time and a second. We changed two things.

- **Waiting.** The last microbatches spend as long in queues as in filling and draining, and the coordinator's round
  trips take about a second.
- **Overlap.** The last stage idles while the pipeline fills and drains, but the first computes forward passes early
  and backward passes late. So early stages now get less capacity: 26.7 s of work in the first stage of `pipeline-640`,
  and 22.6 s in the last. In made-up time that gained 0.8 s, which is within the noise. I had expected 3.

| `scenarios/pipeline-` | bound by | first model, s | predicted, s | measured, s | floors, s |
| --- | --- | --- | --- | --- | --- |
| `compute` | compute | 13.4 | 15.3 | 15.5 | 12.6 |
| `links` | uplinks | 13.4 | 15.7 | 16.6 | 12.3 |
| `relays` | compute, through relays | 11.3 | 13.4 | 13.7 | 10.2 |
| `averaging` | the averaging | 12.1 | 13.4 | 13.4 | 11.8 |
| `deep` | filling and draining | 10.8 | 15.5 | 15.1, 14.5 | 8.1 |

The prediction is that of `swarmweave plan`, and the first model's column already has the overlap. The measured
figure is one step of `lab run`, or two. The worst error is 7%. But **these are the swarms that the model was fitted
to**, in earlier runs; `deep` only in made-up time. Those earlier runs shared 8 cores, and took 16.6 to 17.2, 16.4 to
17.3, 14.3 to 15.1 and 14.5 to 15.0 s. `deep` ran beside other work. Two swarms were not fitted to: the first step of `pipeline-faults` took 10.0 s
against 10.2, and that of a soak 6.3 against 5.6.

## Swarms that it was not fitted to

The model was then frozen, with the head start and the overheads of [10](10-the-cost-of-a-step.md). Eight swarms were
written to be unlike those five and each other, and each was run once, for four steps, on a machine of 8 cores.

| `scenarios/unseen/` | what is odd | predicted, s | measured, s | worst error |
| --- | --- | --- | --- | --- |
| `campuses` | three shared ports | 23.3 | 22.3 to 22.8 | 5% |
| `oceans` | round trips of 300 ms, loss | 19.7 | 20.5 to 21.2 | 7% |
| `giants` | compute differs thirtyfold | 35.9 | 36.9 to 37.3 | 4% |
| `homes` | 100 peers, bound by their uplinks | 33.1 | 30.3 to 30.8 | 9% |
| `pair` | two stages, 30 MB, 60 microbatches | 30.2 | 29.4 to 30.8 | 3% |
| `long` | twelve stages | 21.9 | 21.6 to 22.0 | 1% |
| `helpers` | every activation relayed, int8 | 29.1 | 28.9 to 30.7 | 5% |
| `flat` | no pipeline | 7.8 | 7.3 to 7.4 | 6% |

The prediction is the report's: the plan that the coordinator made, priced on the true links. For `flat` it is that
of `swarmweave plan`. It is of an undisturbed step, and does not know `--microbatches equal`.

**The plan is only as good as the measurements.** In one run of `pipeline-links` the rehearsal found a shared port of
30 Mbit/s that was not there. The planner built around it, and steps took 31 s, where a good plan takes 16.
Two more runs each found such a port, and took 15.0 to 18.2 s; an earlier one took 16.1 to 22.0.

We logged every flow's lag at those moments. All owners were at one site, and everybody else was on a home line that
sent only to them. The rehearsal fills those uplinks, so all that entered the site lagged and nothing inside it did:
just what a full port looks like. Now a port is suspect only if most of its flows have, at both ends, an access link
that carries some other flow promptly.

| Ports found | before | after |
| --- | --- | --- |
| `pipeline-links`, which has none | in 3 of 6 runs | in 0 of 12; steps of 14.3 to 15.8 s |
| soaks of 3 stages, which have none | 19 in 9 runs | 0 in 24 |
| `campus-48`: its two, both ways | in 2 of 2 runs; rounds of 9.4 s | in 3 of 3; 6.6 to 6.8 s |
| `unseen/campuses`, by stage and direction | 12, 14 | 12, 15 |

One run of `campus-48` on each side also found a third port, at about 680 Mbit/s. The one that we looked at had its
machine 82% busy. We did not trace that, nor why the rounds got faster. The rule has a price: a real port whose far ends talk to nobody else is now put
down to their own links, which are then underrated. Lags alone cannot tell the two apart.

## Where `pipeline-640` lost its time

The bar is 1.4 times the floors: 43.0 s, and 45.0 once 5% have left. On one busy machine steps took 46.3 to 56.5 s,
where the plans predicted 41 to 42. We blamed the machine, and were wrong: on ten machines that were a third busy
they took 44.5 to 61.9 s. So we logged every pass of every trainer.

| Step, first run | 1 | 2 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- |
| 99% of the microbatches are back, s | 36.0 | 34.4 | 36.9 | 35.9 | 35.8 |
| the last one is, s | 42.4 | 55.2 | 42.8 | 50.8 | 37.7 |
| and then the averaging, s | 6.8 | 6.6 | 6.6 | 6.5 | 6.6 |

The pipeline ran as predicted. The rest was a handful of gradients, each stuck for 7 to 28 s on its way from the last
stage, whose peers mostly have 10 Mbit/s. Made-up time could not show it, since it has no TCP.

- **Stations paced at all of the uplink.** A queue that once formed never drained. Now they use 93%, and rest after a probe.
- **A probe could lie.** Chunks that TCP has held back arrive in a bunch. One 10 Mbit/s line was believed to carry 33,
  and so never probed again. Ordinary parcels now wear such a belief down.
- **A gradient in the socket counted as gone**, so a clogged peer looked free. It now counts until it is confirmed,
  and a neighbour with gradients waiting for it sends fewer microbatches.
- **One connection could stay at 1 Mbit/s** on a link with room. The link layer now restarts such a connection's
  congestion control, for the averaging's sake too.
- **The last stage waited 5 s to begin the longest averaging.** [Now it does not](13-the-pipeline.md#when-to-hand-in).

| Run, and what was new | 1 | 2 | 3, 5% die | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| nothing; 20 lost in step 1 | 49.3 | 61.9 | 55.4 | 49.4 | 57.5 | 44.5 |
| pace, probes, counting, early hand-in; overloaded | 50.4 | 42.4 | 48.6 | 41.9 | 41.6 | 45.6 |
| the restart, and fewer to a clogged way; 4 lost in step 1 | 43.3 | 37.6 | 42.3 | 39.9 | 38.8 | 40.3 |
| 10 s before a live neighbour is given up; overloaded | 41.0 | 38.1 | 43.2 | 42.5 | 41.9 | 39.9 |
| **on twelve machines, at `b03e07e`** | **41.3** | **38.9** | **41.6** | **40.8** | **40.6** | **40.6** |

The changes were not measured one by one. In the last run no promise was broken and nobody was omitted. Every
undisturbed step committed all 4,000 microbatches in every stage, at 1.26 to 1.34 times the floors, and within 10% of
its prediction. The third committed 3,290 in the first stage: each death loses what was on its way through that peer.
The machines are virtual, have 8 cores each, and differ in speed.

## What placement and weighting gain

The first two steps of `pipeline-640`, one run each, on nine or twelve machines.

| | step, s | microbatches a second | against neither |
| --- | --- | --- | --- |
| neither: `--placement random --microbatches equal` | 102.9, 102.9 | 38.9 | |
| placement alone | 126.7, 124.7 | 31.8 | 0.82 |
| weighting alone | 46.9, 44.7 | 87.4 | 2.25 |
| both | 41.3, 38.9 | 99.8 | 2.57 |

Weighting is most of it. Placement alone does harm, because the planner counts on weighting and makes stages of very
different sizes. On top of weighting it gains 14%. In made-up time, and without the averaging, we had found 94.5, 135.3,
37.8 and 35.3 s.

## What went wrong on the way

- **The first run never began.** A plan made from measurements moves five peers in six, and every stage then rehearsed
  for 20 s again, two at a time, three times over. In a pipeline, rehearsals are now short and gentle once all peers
  have been measured.
- **A low estimate was a hard limit.** In the second run a tenth of the cable lines were believed to carry 4.5 Mbit/s
  or less, of their 20, and the stations paced by that. A station that its link holds back now sends a parcel at twice
  the rate now and then, and the receiver says how fast it came. In the test, links underrated twentyfold cost 52 s
  until the probe worked, and under 28 since. The averaging and the planner still use the conductor's figure: with five swarms
  on 8 cores it fell so low in `deep` that a stage aborted.
- **Wake-ups cost more than bytes.** Writes of 5 ms became 20, notes half as frequent, and a sender drops its copy of
  an activation once the next stage has passed it on. We did not measure these one by one.
- **A helper without a trainer was counted as an average computer**, until its first step. A trainer now says at once
  that it is idle.
- **The judge** called a peer that slept for 35 s eligible, since only 1.2 s of that fell inside the round. With
  microbatches, an outage that reaches the round is now measured from the start of the step.
  [A review](09-the-audit.md) narrowed that.

Two soaks of 24 peers in 3 stages, with 64 faults in 60 steps, had no violation and no omitted peer.
[Harder ones](27-simulating-training.md) followed.
