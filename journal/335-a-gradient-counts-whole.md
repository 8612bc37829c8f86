# A gradient counts whole, or not at all

## The problem

With default settings and honest trainers, [the guard's cuts](117-weighing-gradients.md) changed the model: for a heavy newcomer, a large batch and a shard of other data. Each rule had been tuned on runs in which all data was alike.
So ceilings on weights are gone. [The guard](../docs/guard.md) has the rules as they stand.

## When to leave a gradient out

| Tried | Found |
| --- | --- |
| When weight times squared norm is over 625 times the median | On paper, that leaves out an honest batch of 1,000 times the size wherever signal prevails. So the gradient must also be large. A key could take most of an average under either rule. |
| Only then | **Not enough.** Times -10 counted until its peer was suspended. The suite's trial of 45 steps ended at a loss of 3.90, for a bound of 3.4. |
| Also a large one that opposes the rest, after an alarm | 3.43, from the one step that counted. |
| Also at once, if its cosine is four spreads below its own usual | Chosen. The trial passes with its old bound. A fixed cosine alone would not do: with tiny batches and a small model, chance gives honest spikes negative ones. |

A key's usual size may now drift up to 5 times the stage's, in place of 2. At the joint optimum, one shard of other data among n pulls n - 1 times as hard as each of the rest.

A true rise in weight adds energy where there is signal, and three such steps used to suspend. The stage's agreement bounds the signal's part, so the limit now grows with it.

## A flipped sign

The guess was that it opposes from its first step, by as much as the others agree, while other data comes to oppose only as the model learns.
This was tried in one process: five members with batches of 512, a small model of bytes, AdamW, one seed. Each cell has the fifth member's agreement, the others' median, and its size.

| The fifth member | Its step 1 | 5 | 21 | 60 |
| --- | --- | --- | --- | --- |
| Flipped, from step 1 | -0.84, 0.77, 1.0 | -0.88, 0.79, 1.0 | -0.72, 0.68, 0.8 | 0.01, 0.20, 1.0 |
| Go among prose, from step 1 | 0.63, 0.83, 0.8 | 0.69, 0.85, 0.8 | 0.12, 0.77, 0.8 | -0.23, 0.13, 1.4 |
| A classifier's other label, from step 1 | -0.93, 0.97, 0.9 | -0.96, 0.97, 2.4 | -0.98, 0.98, 3.7 | -0.98, 0.98, 4.0 |
| Flipped, joining in step 100 | -0.08, 0.06, 0.9 | -0.16, 0.03, 1.0 | -0.10, 0.07, 1.0 | 0.05, 0.08, 1.0 |
| Go, joining in step 100 | -0.05, 0.04, 1.6 | 0.10, 0.08, 1.4 | -0.26, 0.05, 1.5 | -0.11, 0.00, 1.3 |
| The other label, joining in step 100 | -0.74, 0.40, 1389 | -0.94, 0.87, 345 | -0.99, 0.99, 2.7 | -0.99, 0.99, 4.4 |

**The guess holds only for the first two rows.** An honest shard of the other label opposes from its first step as the flipped sign does. A joiner with Go opposes more than a flipped one.
So direction alone names a suspect, and [the attack stays open](bugs/attacks-that-look-like-honest-work.md).

The last row is honest work that the guard still keeps out. It cannot be told from a loss that was not unscaled.

## What it costs

[The trials](../docs/benchmarks.md#the-guard) miss their aim where the attack begins in step 50 of 150. Noise and a false weight were then not suspended at all.
The cause was not found. The guess is that the limits are still wide there, so that the attack becomes the key's usual size or weight. To let a size drift beyond 2 only while its member opposes the rest has yet to be tried.

Norms and cosines of honest training in one process were also replayed through the guard's core: batches of 1, batches of 1 to 400 with joiners and a spike, and two shards of Go among twelve. Their 16,983 member-steps raised no alarm.
On real processes, one honest gradient in a pipeline's trial was left out, at 30 times the usual size.
