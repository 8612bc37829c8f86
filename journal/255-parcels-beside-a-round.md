# Parcels beside a round, and a planner with nobody to move

**The problem.** Two steps of the real job take one's dealing, drain and round, and [a round takes twice as long beside microbatches](186-the-real-jobs-bottlenecks.md). Its pacer backs off from the queues that parcels make.

## Holding parcels back

`baa5fb01` cuts the parcels' pace by up to three quarters while the peer's round is sending. A factorial trial of the pacing's constants (`3d3d3026`) had suggested it. That trial's figures are lost.

Each build ran six labs of `real-job-32`, without states or faults, two side by side on an idle machine, in turn. Each had about five whole steps after its first.

| Typical seconds | Dealing | Drain | Round |
| --- | --- | --- | --- |
| As it was | 10.6 | 5.8 | 6.7 |
| Held back | 12.2 | 5.2 | 5.4 |

The sum is the same, and dealing alone now takes over 12 s. **It gained nothing, and is not kept.** Both builds had stray rounds of 14 to 20 s in steps 3 and 4, whose cause was not found.

That build also had `0174cf6d`, which gives no microbatches to a peer that the newest plan idles. No peer rests in that scenario, so it is unmeasured, and was left out too.

## A fix that pinned the workers

A peer that has moved is left in its stage for 100 steps. That rule hardly ever applied, as loading a state hid the move. Its fix (`b91409d8`) counted the moves before the first step too, when most workers move.
With seed 33, the kill took a stage's strongest peer, and the model's step went from 12.8 s to 18 to 20. In the next three minutes the planner moved one peer. Such early moves now do not count.
