# Weighing gradients, and suspending their peers

## The problem

With the defaults, one volunteer of four whose loss was multiplied by -10 took the held-out loss from 2.5 to 114, and `status` said healthy.
Another claimed 50 times its samples, and took most of the average and the credit. The only default rule left out what was 1,000 times the usual.

[The guard](../docs/guard.md) has the rules as they stand. The owners' and the neighbours' part is in [the next entry](118-owners-and-neighbours.md).
All trials here are of the examples' model, on a CPU that was heavily shared. "Offline" ones ran it in one process, with the rules written again in Python.

## How to make a member count for less

| Option | |
| --- | --- |
| Drop it | Needs no change of protocol. But a fast honest newcomer would add nothing, and a doubt could not be tested. Not built. |
| Each member applies a ceiling that the schedule announced | No retry. But with a target, parts leave before their norm is known, and a true spike would cut everybody. Not built. |
| **The conductor sets a ceiling once all have handed in, in a new attempt** | Chosen. No result can be made before the last hand-in, so the retry throws little away. Parts are kept. |

## Size

A mean of w samples has a squared norm of about S + N/w. So a member is held against the stage's median, and a lighter one is allowed the root of the weights' ratio.

| Tried | Found |
| --- | --- |
| That bound alone, offline | Honest sizes reached 3.3 for the whole model, and 26 for one stage. A heavy member's gradient times -10 was as low as 3, since the bound is loose for it. |
| Also its own usual size, and a limit of 5 | It missed 0 to 6% of such steps, and raised 0 to 3 alarms in 1,000 honest ones. |
| A limit that grows with the median spread | Without it, a run whose honest norms differ by factors would be cut all the time. With a mean in place of the median, a slip that is there from step 1 widens the limit for good (on paper). |
| Cut at the first alarm | **Wrong.** It cut 1 to 4 honest gradients in 1,000 in a pipeline, and under 1 with whole models. The loss did not suffer, but an honest run no longer had the gradient of one process, and two examples that check this failed. Now a first alarm is free up to a size of 25. |
| A first alarm that is always free | One step of times -10 then cost 0.6% of the final loss with 4 peers, and 1.2% with 16, where it had cost nothing. The honest spikes that were looked at had cosines from -0.02 up, so one below -0.05 is now cut at once. |
| Three alarms in a row | **Wrong.** This model has a spell, from about step 20, in which up to one gradient in ten is wild. Letting alarms count for less where large gradients are common was not enough, as the spell begins without warning: an honest peer of a pipeline was suspended in step 23, in one of about 30 runs. Now it takes 5 to 10, and 3 only where sizes are all but equal. |
| Its own usual size, whatever its weight now | That had lowered the limit for a peer that was heavy before, and is light now. |
| No other standard for the heavy | In `bad-volunteers-48` most members are slow, and their norms mostly noise. A fast peer that had just been moved passed with a size of 4.1. Now its five nearest in weight count too. |

## Weight

A false weight shows as too much *energy*, weight times squared norm. But so does a true one where signal prevails, or with local steps. So an alarm also needs a jump
from the key's own record, or from its neighbours' count. A key that has always claimed too much is only cut, and only if its agreement is no better than the others'.
The first version let a small norm bear any weight out, so zeros could take all the credit.

A newcomer was first bounded at 4 times the heaviest member with a record. In pipelines that cut honest fast joiners, 22 to 8 for instance. It is now 20, or its microbatches.

**Samples that were dealt are not used.** A weight may be in tokens, a run need not use the sampler, and any key can ask for any number of places. A deal shows no work.

## Direction

The owners take each member's cosine to the sum of the others' unit vectors, chunk by chunk, so that neither weight nor norm buys a say in it.
Honest agreement is only 0.04 to 0.15 with these batches, and varies by as much from step to step.

No threshold on its running mean separates a wrong sign from other data. Offline, an honest peer whose text was reversed fell to -1.7 times its stage's agreement,
and a light peer with a wrong sign only to -0.4. The two pull against the rest for different reasons, though. The honest one does because the rest pull against it, and stops when it counts for less.
So doubt cuts the weight to a sixteenth, and only a doubt that outlasts that suspends. Offline, the reversed text was in doubt for 30 steps at most, in 2,700 steps.
Wrong signs stayed in doubt, so the limit is 48.

In a pipeline this is slow. A member is measured only in steps in which it and two others have microbatches, and an earlier stage waits while a later one is in doubt.
With microbatches of a few milliseconds one peer often takes them all, and a wrong sign worked in a third of the steps.

## Results

By `scripts/checks/bad_volunteers.py`, one run of each. The rules changed while these ran. All but the last column are from when a first alarm still cut, and three suspended.
Each cell has the final held-out loss over that of a run whose same peers leave, and the steps from the turn to the suspension.

| | Steps, and loss without them | Times -10 | Noise | Weight | Times -1 | Times -10, with a free first alarm |
| --- | --- | --- | --- | --- | --- | --- |
| 1 of 4 | 600, 2.258 | 0.0%, 3 | 0.0%, 3 | 0.0%, 3 | +0.7%, 70 | +0.6%, 5 |
| 3 of 16 | 450, 2.093 | 0.0%, 3 | 0.0%, 3 | 0.0%, 3 | +0.6%, 64 to 66 | +1.2%, 5 |
| 1 of 8, in 2 stages | 300, 2.416 | 0.0%, 7 | +0.2%, 8 | 0.0%, 8 | +1.1%, not in 200 | |
| 3 of 16, in 4 stages | 300, 2.413 | +0.5%, 3 to 8 | +0.3%, 3 to 4 | +0.2%, 5 to 14 | +0.7%, 98 to 158 | +0.3%, 3 to 5 |

The pipelines' counts include steps in which the peer had no microbatch. Their runs had weighted sharing, but for the last column; the script now shares equally.
With that, a wrong sign took 148 steps in 2 stages, and 120, 149 and over 200 in 4. So **a pipeline misses the aim of 100 steps**. In 2 stages, activations times 10 took 5 steps (+0.2%), and a last stage's loss times -10 took 11 (0.0%).

The honest runs had 16 peers with batches from 1 to 16 of their own text, and a warm-up: plain, with a spike, with 1 bit, with DiLoCo, and a pipeline with a spike. Their 29,000 member-steps had no suspension.
The honest members of the other runs add 80,000, with the one false suspension above. Only 17,000 of all those came after its fix, so **100,000 without one has not been shown**.
With a free first alarm, the plain run had no cut and no retry, and the same loss as with the guard off, 2.3409.

## Cost

`swarmweave lab run` with 16 peers on lines of 20 to 100 Mbit/s and a state, 12 rounds, alternately with a build that sends no gradient as such. The machine was over 90% busy with other work.

| | Median wait without, s | With, s | Bytes between peers |
| --- | --- | --- | --- |
| 8 MB, lossless | 3.45, 3.56, 3.52 | 3.45, 3.54, 3.41 | equal to 0.01% |
| 40 MB, a target of 3 s | 2.94, 3.15, 3.17 | 3.03, 3.43, 3.12 | within the runs' spread of 2% |

The second row is too noisy to show 2%. Its peers used 2 to 11% more processor time, as each decoded the result once more to measure it. They now sum the coded values' squares,
at 0.3 ns a value in place of over 1; that was not timed again in the lab. For 80 members a receipt is about 4 kB larger, an owner's last reports 1.5 kB and a member's 0.4 kB, and the conductor spends about 1 ms a step.

## A suspect that was never suspended

The suite's pipeline trial failed once: a peer whose activations were ten times too large was still in after 30 steps. Its receipts were not kept. In twenty more runs it was out after 3 to 14 steps,
and the two slow ones whose receipts were read had one cause: an alarm took two neighbours' word in one step, and most steps' microbatches went to one. The failed run's log suggests a second: a step in which only that peer sent anything, so that
its size became the usual one. Now one neighbour's word is enough against a peer that two have accused, and its sizes set no standard. The cost: one liar can add to an honest peer's true alarm.
