# 365. Steps that nobody has begun

**Problem.** A plan begins beyond the foremost stage, and no peer goes back to an earlier step. So two rules aborted a lagging stage's steps to get it to a plan.
One struck after [3 s of silence](bugs/a-pause-aborts-a-lagging-stages-steps.md), and the other while [a lone trainer was at work](bugs/lagging-stage-skips-steps.md).

**Rule.** Outside a pipeline, such a step is aborted only if nobody is left to begin it, and a peer that answers waits to take the stage over. A peer is left unless it

- has said goodbye, or been revoked or moved on. One that left with the state has a deadline to come back.
- has been silent for a deadline, and for 30 s at least if over 20 steps are at stake, or a new leader has yet to hear it.
- has no way to the state, or a trainer that has done nothing for a deadline, 5 minutes, and 20 steps of the foremost stage.

The planner sends peers of later steps only to a stage that has nobody at work.

**One exception came back.** In a run without an archive, a stage whose state is with one peer is sent others, and skips to them. Without that, in `1236fc14`, [one disk's death lost all its steps](bugs/a-lone-lagging-peer-dies-with-its-stage.md). The figures below are of that commit.

**The judge** lets no such step abort within a deadline of a hand-in by one of its peers, unless that has left.

| | Before | Now |
| --- | --- | --- |
| `lagging`, seeds that fail | 5 of 150 | 0 of 300 |
| Aborts in 120 seeds each of `lagging`, `averaging`, `guests` and `archive` | 923 | 598 |

| Not chosen | Why |
| --- | --- |
| Never to skip | By reading: a stage that loses its peers one step behind would wait for a new key for ever, while the others have peers to spare. |
| 30 s for every silent stage | Tried. In `states` 8200292 a stage one step behind waited 26 s longer, for wiped peers. The story then ended beside a stuck trainer in a ruined stage, which its judge takes for a hang. |
| To take back every move from far behind | Built, and narrowed to the only owner. A peer that has been in two stages' plans keeps any plan from beginning sooner in the lagging one, so newcomers would wait. |
| To call nobody ahead early | The last peer of the stage ahead would leave without an heir. |

**Cost.** A dead lagging stage is taken over after a deadline or 30 s, not 10.
A trainer with a state that computes for longer than a deadline and 5 minutes, while another stage does 20 steps, still passes for hung if that is [three times its usual pace](bugs/working-trainers-pass-for-idle.md), or under a new leader.
