# One cost model, and fewer plans

## The problem

Placement knew neither overlap nor `--noise`, `plan` printed two times for one step, and every arrival and death made a plan: about 240 in 22 rounds of the main job.

## The model

Resting peers are left out of the search. Up to three cutoffs and the standing crew are searched side by side. With overlap, a stage needs the least time in which
its links carry activations, parts and results together, and the step is a smooth maximum of that and half the step in turns. Its one new constant, `crowding`, is a guess.

| Swarm | Predicted, s | Measured, s |
| --- | --- | --- |
| `lab draw --pipeline` 2, 6, 8, 13, 17, 19, 25 | 11.4, 17.8, 17.9, 11.1, 12.8, 15.4, 9.8 | 11.0, 19.5, 20.4, 11.0, 12.0, 16.5, 9.7 |
| The same, 26, 27, 29 | 14.9, 11.8, 9.6 | 20.8, 16.1, 13.5 |
| `real-job-160`, with 30 to 32 at work | 7.9 | 9 to 20 |
| `narrow-160`, with 135 at work | 24.3 | 37 to 72 |

These are the first ten seeds with at most 24 peers, by the median of steps 3 to 6. Nothing was tuned on them. The machine's load was about 100 on 32 cores, and 100 to 490 for the later rows.
In the real job the links were only 40% busy, so the model describes what the links allow, and the pipeline did not reach that.
In `narrow-160` the rounds took 13 to 66 s where 11 were predicted. The cable lines did 25% of its microbatches.

## Moves

The first full runs moved 8 and 11 of 32 workers during step 1, for a predicted 1%. Steps then took up to 44 s until those had their states. The ledger names no state that early,
so one seemed to weigh nothing. It is now taken to be three vectors until it is known, and to come at 45% of the downlink: a joiner had needed 94 s where its link allows 41.
The next run moved nobody at the start, and three peers in ten steps. `narrow-160` still moved 27 peers in five minutes, so a move is also charged the time that its stage's links spend serving the state. That gain was not measured.
Where first weights must be fetched, only the first plan from a rehearsal moves peers for free.

## Plans under churn

A dead peer's seat costs a line in each receipt, and nothing else. So it waits for a plan that has another reason. A newcomer is seated at once if the last plan is two thirds of a step old.
Waiting a whole step would be cheaper, but could keep it out of the second round after its start. Runs of up to 16 peers are as before.
`real-job-160` made 7 plans in 10 steps, against 24 in 14 before, in a run that also lost 5% of its peers at once.
A newcomer that is put to work still costs two plans, so `narrow-160` made 20 in five minutes.
