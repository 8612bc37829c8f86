# Short vectors in a pipeline

## The problem

[Short vectors](702-short-vectors.md) keep a private residual, and a data-parallel trainer has one hand-in a step to change it. A stage's worker may make several contributions. It can be fenced after any, and others then compute those microbatches again.
If the rest of a fenced contribution stayed in the residual, it would be sent in later steps, and that gradient would count nearly twice.

## The rule

Each contribution of a step is made from the residual as the step found it, plus its own whitened mean gradient. The receipt says which count, and the new residual is the mean of what those leave, by their weights.
As the projection is linear, that is what one contribution of all their microbatches would have sent and left, but for the whitening's scale.

| Option | |
| --- | --- |
| Each contribution goes on from the rest of the one before | If only the second counts, it has the first's gradient in it. Judged by argument. |
| Only the first carries the residual | With a light first one, most of the residual would be lost. Likewise. |
| The residual as a sum of tokens, so that each keeps its exact weight | A worker with one microbatch after a step of thirty would send thirty times the size, and the guard would leave it out. |
| **The same residual in each, as a mean** | Chosen. It takes one more copy of the matrices for each contribution, until the receipt. |

Both wrappers now settle where a receipt is applied, by the names that it counts. A receipt without the peer leaves the residual as it was. If none is seen, or it has the peer under a key that the trainer does not know, the residual goes. So it does at a move.

**The look-ahead** goes by what the microbatches so far would send. That whitens each gradient twice. A pipeline looks two updates ahead, which I expected to be too far for an update without momentum. It had a loss of 4.962 against 4.921 for one, and 2.644 against 2.651 in a tiny model, so there is still one rule.

`ShortVectors` stays an optimizer in the list that `Optimizer` and `Part` take, and is no flag of theirs, for [the same reasons](702-short-vectors.md#where-it-lives).

## The check

`differential.repairs --short` strikes real processes, and follows each trainer's residual in float64, with none of the product's code. Every contribution that counts must be within 0.1% of that, and the weights within 1e-5. A trainer may forget only after a fault of its own, or a step without it.
Kills, freezes and NaNs in passes, contributions and uploads passed, with and without overlap. With a residual that took in every contribution, it failed at once: a vector was off by 78%.

## What is left

[A later entry](961-what-the-races-found.md) mends the first of these, and finds a cause for the second.

- The leader turns a GPU away by the size of a state and a vector. With short vectors that is about a quarter of the need, so a trainer may run out of memory in place of resting.
- With only 128 tokens a member, agreements are about 0.03, and spread by 0.1. The guard named an honest member as a suspect in one of two trials of 200 steps, and two of six in one of 2,000, where Muon had none. They counted in full, but a run pauses if its loss keeps rising beside a suspect. The cause is not known. With 256 tokens each, agreements stayed over 0.14.
- A contribution was first known by its serial, which [a restart can repeat](bugs/a-residual-takes-an-earlier-lifes-serial.md).
