# A global batch with nobody in charge

## The problem

Every peer computed one batch and waited. Among eight peers whose speeds differ tenfold, 18% of the compute counted.
`status` had words for a slow trainer, but did not say them. It looks at a round four times a second, and on fast links a
round ends with its last hand-in, which it therefore never saw. A member that was not seen to hand in is now taken to
have done so at the last look.

## Who says when to hand in?

All uploads should end together, with weights that add up to the target. That takes the swarm's summed speed.

| Option | |
| --- | --- |
| Each peer takes an equal share | The slowest sets the time. That is what we had. |
| Peers report their progress, and the conductor calls the end | It reacts within a step. But it adds reports, orders and a takeover's state to the part that is hardest to keep small. |
| Read the progress off the counter that deals samples | That is a write to the ledger for every batch. |
| Scale the last step's time by the target over the weight that came | The gain is the step's time over the time spent computing. Where uploads take over half of a step, that is above 2, and it oscillates. |
| **Average two figures along with the gradients** | Every peer gets the same answer, and no coordinator takes part. |

These were judged by argument, and only the last was built. One figure is 1 over the seconds that a peer computed. Its
weighted average, times the total weight, is the swarm's speed. The other is the span that the peer aimed for, from the last
result to the end of the uploads. The next span is that, plus the time in which the swarm computes what the batch lacked.
Each peer takes its own upload's time off the span, and starts no batch that would end later. Whatever that leaves out,
such as whole batches or the work that overlap adds, shows in the weight and is corrected in the next step.

The figures follow the marks of [unused parameters](41-one-recipe.md), as tiny as those and each in an `int8` block of its
own. A peer that lies about them can shrink a step to one batch a peer, or stretch it until one peer has the whole batch. That [no longer outlasts the lie](bugs/a-pause-winds-up-the-global-batch.md).

**A newcomer must not go first.** It does not know when the step began, and an early hand-in would start the deadline for
everybody. So it gathers until its peer says that the round has begun. That one bit is all that the conductor adds.

## What it gives

`python examples/unequal_peers.py` has eight peers with 0.05 to 0.5 s a batch, uplinks of 10 to 300 Mbit/s, 5 MB of
gradients, and a target of 300 batches. The figures are of steps 5 to 12.

| | Compute that counted | A step | Batches in a step |
| --- | --- | --- | --- |
| Equal batches | 18% | 22.6 s | 296 |
| A global batch | 65% | 6.3 s | 295 to 305 |
| With overlap, three runs | 93% in each | 4.5 to 4.6 s | 277 to 338 |
| The same once more, under the new estimator and pacer | 96% | 4.6 s | 274 to 387 |

This shows the scheduling, and no more. A batch is a sleep. The links are loopback held to each peer's own limit, with no
delay or loss, and other work kept the machine's 32 cores full. [A later race](81-training-behind-the-labs-links.md)
has the lab's links, real gradients and hivemind's `Optimizer`.

## What it does not do

A peer gives at least one batch to every step, and notices a result only between batches. So a batch that is longer than a
step still sets the pace. A timer that hands in nothing for such a peer would mend that, but the peer would then never count.
