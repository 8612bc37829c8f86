# The real job's bottlenecks

**The problem.** `real-job-160` took 12.3 to 12.7 s a step where the cost model had 7.9, and the death of 5% spoilt a step and slowed the next three to 35 to 62 s.
Unless they are called quiet, the figures here are of single runs at a load of 100 to 350 on 32 cores. They cannot tell changes of under a second apart.

## Why four work in a stage

A line of 10 Mbit/s needs 4.5 s for its own gradient, and costs the owners as much again. In a step of 10 s it then did 10 to 16 of 500 microbatches, and three such lines made the step 13.5 s.
So only the 32 fastest work, and the best of a stage does 35 to 60% of it. A cap of 20% on a share would need those lines, and by arithmetic gives 14 to 15 s. It was not built.

## Where a step goes

Two steps are open, so two steps' time holds one's dealing, its drain and its round. Those were about 10.5, 6 and 5.5 s, on links that were 60 to 85% busy.
A trace of every microbatch gave 5.9 s there and back: 2.5 in the network, of which about 1 is distance, 1.6 at the GPUs, 1.4 waiting for an uplink, and 0.4 leaving.
Senders lost 4 to 6% of their bytes, as nothing shares a downlink out. A round takes 2.5 s alone, and 4 to 7 s beside microbatches.

| Change | What it gained by itself |
| --- | --- |
| The Go client takes tasks ahead, as Python's does, and the lab makes activations faster | The second took a microbatch on the fastest GPUs from 31 ms to 20, of a true 17. Neither showed in the step. |
| The model knows that coded activations are larger forth than back | The first stage was the bottleneck: 75% busy, where the others were 55 to 65%. It now mostly gets a fast link. |
| The second plan from rehearsals moves peers for free too | The first had 35 to 45 at work, as it cannot yet tell the links apart. With 32, the model has 10.5 s for 12.6. |
| A slow third replica is left out of the search, and kept awake only until it is relieved | Before, no plan ever sent a faster one, and steps stayed at 15 s after the deaths. Now they came back to 12.4. |
| Waking resting peers is charged their states | In the model, three of five hard-hit swarms woke all 10 Mbit/s lines, for 11.3 to 12 s. They now move four peers, for 10.9. |
| A pipeline's moves have 40 steps to pay, not 20 | In the model, two of ten swarms with deaths get 0.7 and 1.2 s faster. |
| A station hands nothing back for one slow pass | On a starved machine, one activation in seven had been sent twice. Otherwise it is under 2%. |
| A station rides out dips in its uplink's estimate | Dealing took 9.3 to 10.6 s, against 10.5 to 11.5 in the three steps before. |
| Spares | Only modelled. They are for small swarms, whose slow links may not rest. |

## The cost model

It now prices a boundary by all the pairs that microbatches cross, and not only the matched ones. The stage that its round sets back most also holds up the busiest.
Four constants were fitted to these runs: the busiest stage is 88% busy, a drain takes 1.6 times as long beside the next step, a round twice, and `crowding` is 0.25. So the real job is no test of the model.
Ordering the stages took 40% of a plan's processor time, and now gets no more tries than the search after it. A plan for the real job's 640 takes 1.3 s, and a replan 0.8. For 640 who all work it is 1.9 s, and 2.01 at worst.

Ten new swarms of `lab draw --pipeline` are a test, as nothing was tuned on them. They have 8 to 47 peers, and ran five at a time. This is the median of steps 3 to 6:

| Seed | 101 | 102 | 103 | 104 | 105 | 106 | 107 | 108 | 109 | 110 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `plan`, s | 12.5 | 9.3 | 14.4 | 12.0 | 17.9 | 13.7 | 13.7 | 13.2 | 23.5 | 10.2 |
| The model, for the plan in force | 14.0 | 9.5 | 14.6 | 13.2 | 18.0 | 13.7 | 14.0 | 13.2 | 23.9 | 10.3 |
| Measured, s | 12.8 | 9.7 | 16.3 | 13.2 | 18.8 | 13.5 | 13.4 | 13.0 | 24.3 | 9.8 |

## Pricing deaths

The work that a stage loses is linear in a share, so its expectation is the same for every layout. What differs is the longest step. A plan is charged each stage's time without its strongest peer, for five minutes after each such death.
Squaring that took the worst 2% of random kills from 21 to 29 s down to 17 to 19, but cost up to 1 s in every calm step. It was dropped.

## When the kill comes

With overlap, the lab timed `at: pipeline` from the decision of the step before, by when the step had been dealing for about 10 s. It is now the step's first microbatch, as the format has it.
That is no easier: the kill then comes about when the step before hands in. `real-job-32` keeps a death in the drain, where the old moment fell. In one run all 500 counted, after 191 had been dealt again, and the step took 23.7 s.

## What did not help

- Less of a neighbour's downlink for each sender, more of an uplink for the round, BBR on every path, and gradients before activations. Three steps of each showed nothing beyond the noise.
- A window of 1.5 in place of 2.3. Dealing took 14 s in place of 11, and the drain was no shorter: its end is one straggler.

## The outcome

The timing of `c00cdede` has medians of 12.1 to 13.1 s, so **the changes together gained nothing in the median** that it can show. It has nine steps from the kill on, where the earlier one had five.
On the two quiet runs, steps 4 to 10 took 12.0 and 10.9 s in the median, where the model has 10.8 and 10.7. Seed 32 went from 44,500 tokens a second to 68,900, and its longest step after the kill from 62 s to 25.
Seed 33 took 42 and 45 s in steps 14 and 15, where the model has 15 and 24. Why is not known.

## Left open

- A peer that dies between its step's last microbatch and the upload of its gradient takes its share with it. That is about 2 s of each step, and one run had 328 of 500 so. To deal those again, every stage would have to keep that step's weights through its round.
- Seed 32 kills two of the twelve fastest. When both were in one stage, four steps took 27 to 29 s. Nobody moves until the dead have been silent for 30 s, and the plan begins two steps later.
