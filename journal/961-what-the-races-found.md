# What the races found

[The races on real lines](960-the-races-on-real-lines.md) showed three faults that remain, and an earlier one is mended. None gives a wrong result.

## Overlap makes honest gradients oppose each other

The guard [had named honest peers](790-short-vectors-in-a-pipeline.md#what-is-left), and short vectors with tiny batches were blamed. That guess does not hold: 2,800 more steps of that trial ended with no suspect, nor did any race of short vectors have one.
**Dense pipelines with overlap do it.** All nine such races on the mixture of lines ended with one to six suspects, and two of four on home lines. A member with 13,000 tokens a step had agreements of -0.3 to -0.55.

The guard takes it that members with the same data never oppose for long. But each replica computes at [its own guess](222-each-replicas-own-look-ahead.md), two of its own updates ahead. It seems that a guess overshoots in the steep directions, so that each replica swings in a phase of its own.
In one process, three replicas of a small Llama had these lowest means of 16 agreements. A star says that the guard's test, replayed on them, names somebody.

| Reach | Muon, momentum 0.7, 100 steps | Muon, 0.95, 300 steps | AdamW, 0.9, 300 steps |
| --- | --- | --- | --- |
| No overlap | 0.01; loss 5.855 | | |
| 1 | -0.01; 5.879 | 0.00; 5.372 | 0.00; 5.385 |
| 1.5 | | -0.07; 5.360 | -0.09*; 5.364 |
| **2** | -0.34*; 5.883 | -0.27*; 5.353 | -0.36*; 5.357 |

On real processes, with the first seed, these are the final losses and the suspects:

| Reach | Muon, momentum 0.7 | AdamW, 0.8 | Short vectors, two seeds |
| --- | --- | --- | --- |
| 1 | 5.159; none | 5.214; none | 5.155, 5.153; none |
| 1.5 | 5.169; 1 | 5.208; 2 | |
| **2** | 5.206; 2 | 5.204; 1 | 5.186, 5.168; none |

So a reach of 1 ends it, and learns as much or more with little momentum. With the usual momenta it costs 0.02 to 0.03 here, and it cost up to 0.2 in [the trials that chose 2](222-each-replicas-own-look-ahead.md). I kept 2: a suspect counts in full, and a worse loss would cost every run.
Not judging direction under overlap would leave a flipped sign unnamed. Untried: a reach of 2 for the momentum, which all replicas share, and of 1 for the own gradient.

## A first whitening looks like a freeze

With short vectors, a trainer inverts all its covariances in its first hand-in, and in three more by its 41st. For 12M parameters on one core that takes 3.1 s, where other hand-ins take 0.4. The look-ahead does it all once more.
On home lines, 22 to 27 fences a race said that a trainer had frozen, which takes 8 s of silence. Dense Muon had at most 2, and short vectors without overlap none.

I take the inversions for the cause, but did not trace one. It would feed itself: what does not count is not kept, so a fenced newcomer inverts again in its next step. A GPU should be far from the limit.
Untried: to keep a whitener whatever becomes of its hand-in, and to invert a few matrices in each step. The differential test's model would have to follow.

## First weights come from whoever made them first

On home lines, a peer with an uplink of 4 Mbit/s made the first 48 MB. Five others and the archive fetched them from it for over two minutes, although each could have made the same bytes.
A peer could try its own before it fetches. That helps only seeded scripts, and with the organiser's file it would bring all volunteers to the coordinator's link at once. An archive that runs the script already makes them itself. So this is left, and `lines.py` begins its first comers together.

## The memory that a stage needs

The leader's bound went by the state and the vector, so it said 5 MB for a stage with short vectors that holds 15. The recipe has each tensor's shape beside what it sends, and the bound now counts the whole gradient and two residuals. No format changed.
