# The best checkpoints stay

## The problem

Volunteers keep the last two checkpoints. After a blow-up, wrecked steps can commit for any time, and two intervals of them [deleted the last sound one](bugs/a-blow-up-deletes-the-last-sound-checkpoint.md). The first fix only kept a stall's extra checkpoint from counting.

## Options

| | Why not |
| --- | --- |
| Keep more of the last ones | Any number is outlasted. |
| Keep them ever more sparsely, as an archive does | Twelve more states after 100,000 steps, on volunteers' disks. |
| Count none whose loss is over twice the lowest | A threshold. A young model that goes from 6 to 10.8 passes it. |
| **Keep the two with the lowest loss** | Chosen. It needs no judgement of what a blow-up is. |

Each record has its step's mean loss, so a new leader ranks them alike. It takes two, as a step's loss is that of the state before it: the best may have been wrecked by its own step.
The present edition has two of its own, as its data may be harder. One that nobody has just now keeps its place, or a holder that restarts would be told to delete it.

Without losses, the measure is the receipts' scale, which only rises. That keeps the last two before the gradients first outgrew their start, which may be long before a blow-up.

## Measured

Three volunteers, no archive. One step at a rate of 10,000 times the usual wrecked the model at step 41, and 80 more committed. On `009f696a`, `rewind --to 32` failed. Now it works.

## Cost

Nothing while the loss falls. On a plateau, custodians or the archive hold up to two more states, and four after an edition that raised the loss. A volunteer whose disk or `--disk-mb` has no room for them does without.
One member that lies about its loss can choose which are kept.
