# What the soaks found

`swarmweave lab soak --minutes 30 --seed N` runs 64 peers and 3 coordinators under a fault about every 4 s, with a
deadline of 10 s. The bar is no violation and no omitted peer. The first ten runs of that length had no violation,
but **23 of their 3,160 rounds left out a sound peer**, and only two runs were clean.

## A wrong guess

From the receipts alone it looked as if the deadline blamed the wrong end of a late flow, and we planned to relieve
an overdue receiver rather than drop it. We never did. It would have made a round wait past its deadline, and the
rounds had no business being near the deadline at all.

What helped was to log, twice a second in every late round, the two senders and the two receivers with the most
bytes outstanding, beside their gauges and what they really carried. Each cause was then plain to see.

## The causes

| What the log showed | Cause | Fix |
| --- | --- | --- |
| A gauge at 297 Mbit/s for 18 s, on a link that carried 0.7 | A small vector fits in the sockets, so nothing seemed to be on offer, and the gauge ignored the queue. | Six held-up flows that still move are a *jam*, and count as an offer. Parts in the sockets count as owed. |
| Slices moved ten times in a round, each time to a sound owner | The same link left pings unanswered, which passed for cuts. | A jammed link has no cuts. No move is made when its parts would not be given time. |
| One connection at 0.3 Mbit/s between idle peers | BBR's stale estimate. | [Restart it, and name a stand-in.](36-the-last-flow.md) |
| 50 Mbit/s owners believed to have 500 | A newcomer's claim was trusted, and a new conductor took every rate that was being tried as proven. | A newcomer is no faster than the median until it shows it. Peers hand a new conductor the proven rate. |
| All slices on four weak peers | A peer cut from a continent was worked around, since 17 cuts are few among 64. | They are counted against its 19 partners, and now [by what they own](17-repair.md#the-same-cut-in-linked-groups). |
| Eleven peers dropped at once, with nothing missing | The deadline fell between a new schedule and their first report under it. | They get a round trip. So does a crowd that a throttled coordinator has not reached. |
| A 0.5 Mbit/s peer back on appeal, twice | One burst of late acknowledgements. | An appeal needs the rate kept up for a second. |
| A sound peer "cannot reach 25" | A new plan gave it the seat number of a peer that was cut, and an old report was read with the new numbers. | Old reports lose their neighbours at a new plan. |
| A returning peer "cannot reach 6" | It waited for the six behind NAT to dial, and nobody dials a peer that is away. | It does not wait while it is away. |
| A joiner `catching_up` for a step too many | It lost its head start by nearly catching up; or pings were taken for the rate of its fetch. | Both mended. |

## Step by step

Each row has new seeds except the second, which repeats the first's. They ran two to a machine of 8 cores.

| Build | Runs x minutes | Rounds | Omit a peer | Wait: median | p99, s |
| --- | --- | --- | --- | --- | --- |
| before | 10 x 9 | 974 | 9 | 4.33 | 21.5 |
| jams, restarts, cuts, claims | 10 x 7 | 835 | 2 | 3.98 | 14.7 |
| the same | 10 x 8 | 968 | 4 | 3.96 | 16.0 |
| appeals, head start | 10 x 9 | 1,060 | 2 | 4.09 | 14.1 |
| seat numbers, stand-ins | 10 x 10 | 1,246 | 4 | 3.81 | 13.4 |
| returning peers, pings | 8 x 12 | 1,184 | 0 | 3.85 | 13.7 |

None had a violation. A round that omits a peer counts as the slowest in the p99.

## Thirty minutes, again

Each run had 429 to 478 faults. None had a violation, and every round committed.

| Commit | Seeds | Rounds | Omit a peer | Clean runs |
| --- | --- | --- | --- | --- |
| `fe40d3d` | 1 to 8 | 2,948 | 4 | 5 of 8 |
| `161004f` | 3 to 6, 101 to 104 | 3,019 | 8 | 4 of 8 |
| `5a3ccc0` | 201 to 204 | 1,511 | 2, both `catching_up` | 3 of 4 |
| `d5c536d` | 1 to 6 | 2,272 | 2 | 4 of 6 |
| `4e36392` | 1, 2, 5, 6 | 1,508 | 0 | 4 of 4 |
| `77f20da` | 1 to 5 | 1,895 | 0 | 5 of 5 |

Nine more of about 20 minutes, 2,375 rounds in all, omitted nobody, though four were on the third row's code. The table's last two rows are
clean, but one cause below is not cured, and a seed does not replay on real processes. Up to one round in a thousand may omit a peer still.

- After the first row: a benched peer that passed its audition just after a step began is now let in, and a sender that was
  just away is blamed before its receiver.
- **`catching_up`** was half of the first three rows' omissions, and is in no later row. We had blamed the downlink timed from
  a fetch. A trace showed that it was mostly the other figure, the fastest that the holders had given. It was taken from the first
  sample, amid dials and slow start: 0.1 to 0.6 MB/s on links of 12. Now neither counts before 2 s of traffic.
- Seed 6, round 336, in the first two rows: two throttles overlap, and the judge counted the peer as able from the end of the first,
  while the second still held it to 0.4 Mbit/s. That was the judge's error, and [is mended](05-the-judge.md#what-we-got-wrong-first).
  Those rows have the old judge's counts.
- **A peer took 14 s to get a result after its cut had ended** (seed 1, fourth row), and so missed a deadline. Three of 113 one-way
  cuts had such a tail, and the rest took 5 s at most. We could not bring it about in 170 cuts of our own, so the cause is inferred. A holder
  that was slow to connect went to the back of the line, behind peers that had let the result go and a dozen behind NAT, who cost
  1.5 s each. A unit test of that took 16 s. Now a silent holder goes back twelve places at first, and the test takes under 4.
- **Not cured:** one `too_slow` (seed 5, fourth row). Slices moved while a coordinator was throttled, and one peer had not sent their
  parts by the deadline. Its orders were probably late. Only a crowd of such peers is given more time.
- One `silent` and one `too_slow` of the second row were never traced.
- Earlier, a peer of weight 0 with an uplink of 0.3 Mbit/s could not get its reports out. Its connections are now cleared, but no test shows that this is enough.

One regression was found only by rerunning `stale-keep`: in one run of three, a link that recovered got no share back in
seven rounds. A gauge did not count as fallen if its link had never been full, or fell in steps. We inferred that from
the code and a unit test. In both runs since, it had 7% in round 7.

## With a pipeline

Soaks of 24 peers in 3 stages omitted a peer as `cut_off` in about one round of a hundred. We suspected lanes that
nobody had watched during the microbatches. Wrong: the two cuts that we traced were real. They began during the
microbatches and ended just after the first hand-in, which makes them a hiccup of the round. But the peer had been
dropped seconds before, its time to appeal had run out, and nothing else lets a cut peer into a round that has begun.
Now a pipeline's round waits up to 5.5 s from its start, 2 for the hiccup and the rest to dial again, and takes the
peer back once nobody reports the cut. A lasting cut costs that wait once. `scenarios/pipeline-cuts.yaml` has 15 such cuts.

| | Runs x minutes | Rounds | Omit a peer | Violations |
| --- | --- | --- | --- | --- |
| `pipeline-cuts`, before | 2 | 96 | 9 | 0 |
| after | 5 | 240 | 0 | 0 |
| soak, before, seeds 11 to 19 | 9 x 7 | 1,359 | 2 | 0 |
| after, the same and 21 to 23 | 12 x 7 | 1,806 | 0 | 1 |
| after, seeds 31 to 42 | 12 x 9 | 2,325 | 0 | 1 |

They ran three to five to a machine. So few omissions in the soaks prove little; the scenario is the evidence.
Three other things came up.

- **A group without first slices** (seed 31). Its only member came back after the first hand-in, and the receipt listed
  no first slices for it. The average was right. That is mended, and has a test, but no soak has run since.
- **A stage lost both peers that could aggregate** (seed 11, before), and aborted one round. That is the other omission.
- **A round was decided after 13.5 s, where 13 are allowed** (seed 13). Its main owner was throttled to 0.5 Mbit/s, and
  the gauge stayed at 200: a jam needs six flows, and the stage had six peers. Asking only three flows of a small stage
  made it worse: three violations at 16 s in two runs, each after slices had moved with no retry. The real hole was that
  a move, and a slow owner's serving, could put the deadline off without limit. Now only a retry puts it off by more than
  2 s. `scenarios/pipeline-jams.yaml` throttles the largest owner eight times: three runs with that limit, and three with
  the limit and the smaller jam, had no violation and no omission. Both are kept.

## Overload

Ten soaks at once on one machine of 32 cores collapsed: mass drops at the deadline, aborted rounds, and one abort that
came later than the judge allows. No byte was wrong. Six at once were fine, and so was the same build with two to a
machine. So a starved host fails safely, but not gently.
