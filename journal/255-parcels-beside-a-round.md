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

## The final timing

`e05d5d34` ran 20 steps of `real-job-160` on an idle machine, in turn with 3 steps of the release. No judged run was overloaded or broke a promise.

| Seed | The release's steps, s | Median, s | Tokens a second | Steps 4 to 10 | Steps 11 to 20 |
| --- | --- | --- | --- | --- | --- |
| 31 | 46.0, 52.5, 51.9 | 16.0 | 64,700 | 18.6, 9.0, 15.6, 8.9, 19.2, 9.3, 12.0 | infinite (319 of 500), 10.7, 28.2, 17.3, 18.5, 18.3, 22.4, 13.5, 16.0, 3.8 |
| 32 | 42.9, 53.3, 49.5 | | | A timeout ended the lab while it judged. | The last six: 21.1, 7.9, 24.4, 7.0, 20.3, 5.5 |
| 33 | 42.6, 53.5, 54.5 | 13.4 | 77,100 | 13.7, 9.5, 12.1, 13.4, 6.4, 14.8, 7.5 | 15.9 (421), 7.0, 23.1, 14.1, 17.7, 19.7, 8.3, 21.5, 10.6, 8.5 |

The timing before had 12.1 s and 71,900 tokens for seed 31, and 13.1 s and 60,100 for seed 33. **So both medians are worse**, and the tokens went either way. The two builds did not run in turn, so a regression is not ruled out.
Steps alternate, and seed 32's pairs took 26 to 31 s. With seed 31 the model itself has 12.2 s or more from the start, where a good layout has 10.9, and nobody was moved before the kill. Those two are the things to follow next.

`narrow-160` and `target-64` were tried on a shared machine whose load reached 350 and 770, so they gave no times. Rounds aborted in both. In `target-64` both builds missed deadlines, and the new one was also late in telling peers that they were left out.
