# A leap and its loss

## The problem

The guard [suspended an honest member whose data changed at once](bugs/an-honest-leap-can-be-suspended.md). That was known from the guard's core only.
To see how common it is, one process trained small models while that core decided who counted. One member of 4 to 16 turned to other data after 80 or 100 steps, with batches of 4 to 512, under AdamW or SGD.

| Its new data | Size at the turn | Agreement in the next two steps | Its loss over the others' |
| --- | --- | --- | --- |
| Digits after prose, in a small network | 4 to 11 | -0.08 to 0.09 | 2.3 to 3.3 |
| Digits or capitals, in the examples' transformer | 3 to 17 | down to -0.5 | 1.6 to 2.6 |
| Other classes or labels | 8 to 215 | down to -0.3 | 26 to thousands |
| *Its old data, times -10, in the transformer* | 8 to 10 | -0.07 to -0.6 | 0.7 to 1.1 |
| *Noise of ten times the size* | 5 to 10 | 0 | 0.7 to 1.1 |

It was suspended in 22 of 28 such runs, mostly within five steps.

## Options

| Option | |
| --- | --- |
| Suspend only for gradients that oppose the rest | No. The transformer's honest ones oppose as much as reversed ones. |
| Wait for the size to fall as the model learns | No. Among 16 it was still 4 to 57 after 16 steps, and by then times -10 has ruined the model. |
| Let any member have what a newcomer may | That ends the bug, and most of the guard. Times -10 ended at a loss of 23 to 27 in place of 2.7, and noise cost 6%. |
| The same, unless its loss is within a fifth of most others' | Too narrow. Late in a run, a batch of four had 0.7 of the others' loss, so times -10 passed for a turn, and cost 10%. |
| **The same, within a factor of 1.5** | Chosen. None of the 28 had a gradient left out, whether it told its loss or not. Nine trials of times -10 or noise were caught within 5 to 11 steps. The six of them that were also run under the old rule ended at the same loss. |

A member that tells no loss gets the benefit of the doubt. Its loss is its own word, so this stops slips and no attacker, who could always have that size by joining anew.
After three such steps its new size is its usual one. Otherwise it would raise alarms once its loss had fallen to the others'.

## What is left

One line of prose, repeated in batches of 4,096, has ten times the size and the usual loss. Its member is still suspended. With batches of 512 the size was 4.
