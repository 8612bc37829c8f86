# A key is held against itself

## The problem

The guard suspended honest joiners whose data the model had yet to learn. [Entry 335](335-a-gradient-counts-whole.md) knew of one contrived case.
To see how common it was, one process trained small models while the guard's own core decided who counted. That gives the real swarm's losses to the digit.

One member had other data: another label, five other classes, another linear map, or digits among prose. There were 4 to 40 others, with batches of 2 to 512, under AdamW or SGD.

| That member | Runs | Suspended before | Now, with an alarm |
| --- | --- | --- | --- |
| Joins in step 100 | 20 | 17, mostly in its third to fifth step | 0 |
| Is there from step 1 | 20 | 3 | 0 |

A joiner's size was 7 to 11 in the language model, and from 24 to thousands where the others' gradients had shrunk. A founder's rose to 40, as the others' shrank.

## Options

| Option | |
| --- | --- |
| Tell other data from a slip by direction | No. Digits among prose have an agreement of -0.05 to 0.04, as noise has, and as any scaled gradient has late in a run. |
| Spare a newcomer for 16 steps | Not built. Other classes took over 30 steps to fall below 10, and one member of 80 is learnt more slowly still. |
| Let a newcomer have any size | Not built. A loss that is summed in place of averaged would ruin the model. |
| **Allow it 25 times the largest norm that has ever been usual** | Chosen. Data that is not yet learnt gives gradients like a run's first ones. |

After its first step, an alarm is a leap from the key's own usual size, **and** a doubling of its own usual norm. So nobody is blamed because the others' gradients shrink.
A pipeline's peers share their data, so its newcomers are held against their like, as before.

**The cost:** outside a pipeline, a slip of up to that size from a key's first step is named, and not suspended. An attacker could reach that size before, but slowly.

## Why attacks that began in step 50 did so much harm

Entry 335 guessed that the limits were still wide there. They were at 6. **The attacker widened them**, to 20: among four, its deviation made the largest honest one the median. Its reversed agreements also became its usual ones.

Each cell has three seeds of 150 steps in one process: the final loss over that of a run without the attacker.

| Change, each on top of the last | Times -10 | Noise |
| --- | --- | --- |
| Before | +17.0%, +23.3%, +1.7% | +5.2%, +4.6%, +2.0% |
| A step with an alarm adds nothing to the usual agreement. After an alarm, the usual size follows only up to twice itself. | +6.7%, +3.4%, +1.7% | the same |
| A key with alarms has no part in the spread | +2.7%, +3.4%, +1.7% | +2.5%, +2.5%, +1.8% |

What is left comes of the steps that count because an honest spike looks the same: two to four reversed ones, or seven to eleven of noise. Adam then takes smaller steps for the rest of so short a run.
