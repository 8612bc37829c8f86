# The cost of a step

[Journal 78](78-placing-by-the-forecast.md) has since replaced the averaging, the fill and the allowance for repairs.

## The problem

DT-FM prices a placement by the paths between devices. Among volunteers the paths hardly matter: a home uplink
carries 10 Mbit/s and the worst path between two regions 326. Compute differs tenfold, and 45% of the peers are
behind NAT. The planner needs a time that follows from those, cheap enough to compute a hundred thousand times.

## The model

A step is three times, one after another (`internal/placement/cost.go`).

- **Busy.** A peer carries `min(compute / compute_s, link / (boundaries x activation))` microbatches a second, a
  stage the sum of its peers, and the slowest stage decides. The first and last stages have one boundary, not two,
  so fast computers on slow links belong there. Peers behind NAT send to reachable ones where they can; the excess
  is relayed, on the links of the two stages' reachable peers.
- **Fill and drain.** One microbatch through every stage and back: each stage's mean compute time, and at each
  boundary the slowest matched link.
- **Averaging.** The slowest stage's linked groups, plus its longest round trip. `slicing` solves this exactly; the
  search uses a bisection in which each owner is bounded by its link and its port. A test holds the two within 10%.

[Measuring](14-measuring-the-pipeline.md) later added three things: the last microbatches' time in queues; a tenth
and half a second on each averaging, for headers, pacing and the commit; and a head start for the averaging of later
stages, up to one fill time in the last. With that head start the slowest uplinks belong in the last stages only, and
`pipeline-640` is predicted at 37.0 s. The table below is of the first model.

Safety is not a price. A stage without a trainer, without an owner, or on one site has a *flaw*, and fewer flaws
beat any time. That also gives the best effort for a swarm that is still arriving.

| Predicted step, s | planned | random stages, weighted microbatches |
| --- | --- | --- |
| `pipeline-640` | 35.9 | 39.9 |
| `cities-640` (40.3 s of it is one 10 Mbit/s upload) | 68.6 | 72.5 |
| `commonweal-640` | 40.28 | 40.28 |

So by this model placement gains a tenth at most, once work is weighted. **These are predictions.** The busy and
fill times were written before any pipeline ran, and fill is the part most likely to be wrong.
It was: see [14](14-measuring-the-pipeline.md).

## What failed

Where one slow uplink sets every stage's time, all layouts tie. To share out the owners all the same, the cost
includes a quarter of the time that they would need to send the result again. I expected even stages from that.
On `commonweal-640` it gave stages of 7, 14, 133 and 146 peers, and on the small variant one of 3: a tiny stage
with one strong owner repairs quickly. Work without microbatches now also pays for the variance of the stages'
sizes, and is searched downhill only, from an even mix. Every stage then has 80 peers, 44 owners and 9 sites.

## Groups

G equal groups cost the owners n + G(G - 3) vectors in all, against n - 2 for one, so splitting saves them nothing
and a stage gets the fewest groups that fit. Owners are dealt in tiers of a factor of two, neighbours together, so
that capacity follows size. The exception is a shared port: its peers get groups of their own if that is predicted
10% faster. `campus-48` becomes 16 + 16 + 16, at 4.8 s.

The least group size is kept strictly, and that has a price: with 47 peers only two groups of 16 fit, and one
campus goes back to sending every vector through its port.
