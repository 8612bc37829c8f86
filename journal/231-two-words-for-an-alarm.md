# Two neighbours' words for each alarm

## The problem

A sender of wild activations was to be accused by two neighbours in one step. But microbatches keep to a few ways: in one failed test, three quarters of a sender's went to the same neighbour,
and it was not suspended in 30 steps. A hasty fix let the two be of steps in a row. Against a suspect one had always been enough. A reader objected, and these were then reproduced in the guard's core:

| One hostile key | Outcome |
| --- | --- |
| accuses before and after one true spike, or beside it | the honest sender is suspended |
| does so from the other side, of gradients | the same |
| accuses 600 unjudged steps before the spike | an alarm |
| says that three idle peers of five have sent tiny values | both busy ones are suspended, with no spike at all |

The conductor also heard the first stage on the last one's activations where there is no ring.

## Options

| Rule | |
| --- | --- |
| Match directions and expire accusers | A liar on the right side still needs only one spike. |
| Let any word raise an alarm, and charge a lone witness as its cause | Two spikes would do, or alarms of another kind. One key could also tighten the limit for a whole stage. |
| **Each alarm takes two words, and no word counts twice** | Chosen. A liar adds no more than a second honest witness would. |

Only the last was built. A lone witness's word is a *complaint*, and another's on the same side makes it an alarm.
A complaint ends with sound values, an alarm, a rollback or 8 steps. It is kept with the stage's usual size, so it follows nobody to another stage.

That is stricter, so the second witness must not be left to chance. The two ends of a complaint *shun* each other: a microbatch goes between them only if no other neighbour has room, and not in a step's first 1.5 s.
So do a suspect and the key that could have caused most of its alarms, which is what made other suspensions slow in small pipelines.

A peer that says it was idle sets no standard. It can still be accused, or a liar would always say so.
A standard that rests on one witness or one sender is no lower than the step before's, and lowers the next by at most 2%.

## What went wrong

A property test gives an honest sender two true spikes, and a liar random words on every sender. Three drafts failed it:

| Draft | Seeds with a suspension |
| --- | --- |
| The only witness of the standard is charged as a cause | the second |
| It makes a complaint instead | about 60 of 30,000: it lowered the size that suspects are held against |
| It lowers the usual size by at most 2% a step | about 30 of 30,000: one spike that went both ways raised two alarms |
| An alarm ends the complaints of both sides | 0 of 16,000 |

Real training on a busy machine then failed twice of twice. Its steps are so short that one peer often has all microbatches, and one neighbour gets them all.
A wild sender that was alone in a step became the standard, and two such leaps widened the tolerance from 5 times to 50. That fault was older than the hasty fix.
A lone sender's leap now waits 4 steps for another sender. Shunning was also of no use until it waited for the others to open.

A second reader then had honest peers suspended in four more ways, in one with no liar at all: a suspect was held against the usual size as it had been, though its whole stage had risen since.
A sender could also lower the standard, by a step alone or little by little. Suspects are no special case any more, a sender that is alone in a step is not judged, and the usual size is the upper median of those that are not wild.

## What is left

Two hostile keys in one neighbouring stage can have a peer suspended that has at most one honest witness in each of three steps. A sender with a single neighbour raises no alarm of this kind,
and its values are refused only from 25 times the usual size. A key that takes all the microbatches of most senders can widen the tolerance.

## Measured again

One run each at `1be06c02`, on 32 cores that other work overloaded.

`bad-volunteers-48` ran at full size, for 125 of its 360 rounds. Every average was right, and only the five were suspended:
scale, weight and owner after 3 bad steps, **activations after 4, where the aim is 3**, and the flipped sign after 73.

`scripts/checks/bad_volunteers.py attacks` had time for three runs of four peers. Without the bad one, the held-out loss was 2.2576.

| Gradient | Loss | Steps until named | Until suspended |
| --- | --- | --- | --- |
| times -10 | 2.2580 | 2 | 5 |
| times -1 | 2.2701 | 6 | 66 |
