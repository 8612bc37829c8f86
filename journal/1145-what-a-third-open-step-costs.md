# What a third open step costs

**The problem.** With two open steps, workers wait while a round ends. A third lets them go on, but its gradients are taken on the state of three steps before, at a guess of two updates. A shorter step is worth nothing if it learns as much less.

**The result.** A loss takes **6 to 10% more steps with three than with two**, and up to 23% more at a high rate. So a step must get 6 to 19% shorter only to break even.
The first run of 640 with three open steps took 13 s a step, against 10.5 with two. So the default is two, and `open_steps=3` is a choice.

## The method

[`depths.py`](../scripts/experiments/learning/depths.py) trains a Llama of four stages in one process, with 16 replicas in each, random routes, clipping at 1, and each replica's own guess. The text is that of [the earlier races](700-racing-to-a-loss.md), and [each race](1145-races.jsonl) is a line.
It computes all replicas' guesses at once. On one state, its move was within 0.03% of `lookahead.move_on`'s for AdamW, and within 5% for Muon, whose iteration has 16 bits in both.

The rate falls to nothing, so only final losses compare. They become steps by the slope between two races without overlap, one a quarter shorter. In the small model 0.01 of loss is 3% of the steps, and two seeds differ by about as much.

**Where it is not the real job.** No GPU could be had, so the models have 0.3M and 1.4M parameters, and a replica has 256 to 2,048 tokens in a step where the real one has 20,000 to 300,000. Runs have 300 or 400 steps, so an update is large beside the weights.
Shares are equal, and there are no codings, repairs or short vectors. The lowest rate and the largest batch both cost a little less, so the real job may too. That is not shown.

## Steps to the same loss

Each cell has the final loss, and the steps against the best race without overlap of that model and seed.

| Model, tokens a replica | Optimizer, rate | No overlap | Two steps | Three steps |
| --- | --- | --- | --- | --- |
| 0.3M, 512 | AdamW, 0.002 | 3.015, +25% | 3.006, +22% | 3.021, +28% |
| | AdamW, 0.004 | 2.945, +2% | 2.941, +1% | **2.969, +10%** |
| | AdamW, 0.008 | **2.937** | **2.936, 0%** | 3.009, +23% |
| | Muon, 0.01 | 2.872, +1% | 2.881, +3% | **2.901, +10%** |
| | Muon, 0.02 | **2.870** | **2.880, +3%** | 2.910, +13% |
| Another seed | AdamW, 0.004 | 2.951 | 2.937, -4% | 2.966, +4% |
| | Muon, 0.01 | 2.875 | 2.873, -1% | 2.891, +5% |
| 0.3M, 2,048 | AdamW, 0.004 | 2.882 | 2.863, -5% | 2.890, +2% |
| 1.4M, 256 | AdamW, 0.002 | 4.201 | 4.163, -5% | 4.225, +3% |

Only the first model and seed had their rates tuned, and for one and two steps the highest rate tried was the best. Two steps can beat none since [a reach of 2 acts as Nesterov's momentum](222-each-replicas-own-look-ahead.md).

The rest is of the first model and seed, with AdamW at 0.004 and Muon at 0.01.

| | AdamW | Muon |
| --- | --- | --- |
| Two steps; three steps | +1%; +10% | +3%; +10% |
| Three in half of the steps | +3% | +6% |
| Three for half of the replicas | +5% | |
| The first two stages guess from a quarter of the step before: two steps; three | +5%; +15% | not run; +11% |
| Three, and nobody has any of the step before | +41% | +20% |

So a third step that opens only now and then costs no more than its share. One that opens early costs far more, as the first stages have had few backward passes by then.

## Other guesses

None wins with both optimizers, so the guess is the old one, with one plain update before it.

| | Two steps: AdamW, Muon | Three steps: AdamW, Muon |
| --- | --- | --- |
| **The older update once, and the last twice** | **+1%, +3%** | **+10%, +10%** |
| Each once | +10%, +5% | +24%, +13% |
| Each twice | | +13%, +6% |
| The last three times | | +10%, not run |
| The older by momentum alone, which would save memory | | +66%, +26% |
| Half of the last average added to the own gradient | | +16%, +12% |
| The own gradient cut to the last average's norm | | +32%, +13% |
| Cut to four times that | | +10%, +9% |
| The own gradient's effect taken apart, and made unbiased | +3%, +1% | +15%, +8% |
| Half of that | | +68%, +22% |
| Twice that | +2%, +11% | |

**My wrong guess** was the unbiased one. A replica's noisy gradient swells AdamW's second moment and is clipped, so its guess has too little of the news. A small share of it, whose effect is then scaled up, has no such bias. It gains nothing, and costs a second step of the optimizer.
Muon's +6% with each update twice is noise: on the other held-out text the two differ by 0.001.

## In the trainer

- A third request has its copy of the weights from the start, so that the seal vouches for it as for any other. It guesses at its first task, or at last when the oldest step ends. One that the peer calls `outdated` has cost a copy, and no guess.
- Both updates are taken by one copy of the optimizer, so the second has the first's momentum. The oldest step's mean gradient is kept from its contribution until then.
- So a trainer holds up to three copies and three sums where it held two and two.
- A spoilt sum that is thrown away takes the later step's work with it, whose guess may rest on it.
- Neither the recipe nor a state has the depth. On a state that 0.3.0 saved, the guess for two steps has 0.3.0's bits, with AdamW, Muon and SGD.
- With short vectors, both gradients are shortened with the same residual and bases. What that learns was not measured, and the differential check does not follow it.

## The checks

The overlap tests run at both depths, and the differential check tries every pair of partial sums for a third step's guess. Both fail if the older update is taken 1.1 times.

That check first failed under sleeps and freezes, by 5e-4. Both logs show a replica that was fenced in one step and kept its seat two steps on, at a guess from the sum that it had lost. That sum is a true gradient, so with three open steps the check now tries a replica's lost sums too. Both faults passed then, in one run each.

On starved cores, the first differential test of a process failed in two runs of six. In the one log that was kept, starting the scripts had taken the check's whole patience, before step 1.
