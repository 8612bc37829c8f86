# Racing real training

**The problem.** The lab's trainees have no loss, so a shorter step there says nothing of learning. The aim is the release's held-out loss in a third of its time.

**The method.** `scripts/benchmarks/pipeline-race` trains a Llama of 13M parameters in four stages, on the bytes of Python's standard library, with 16,000 tokens a step.
`scenarios/pipeline-race.yaml` has 16 peers with a fiftieth of the real job's rates. AdamW's rate of 0.001 was the best of three in one process (2.04 after 60 steps, against 2.17 for half and 2.12 for twice that).
All figures are of one run with one seed, on a machine with a load of 50 to 350. Times include the start, in which slow lines fetch the first weights.

## The race is lost

| Held-out loss | `6bd6e28e`, int8, target 18 s | `0cda437a`, compact, noise 0.05, overlap |
| --- | --- | --- |
| About 2.8 | step 20, 1,240 s | step 40, 1,006 s |
| About 2.4 | step 40, 2,007 s | step 85, about 1,890 s |
| About 2.25 | step 50, 2,414 s | step 110, 2,360 s |
| 1.64 | step 100, 4,364 s | not run so far |

A step takes 19.5 s where it took 38, but it learns half as much. A target of 30 s was slower than 18 for the release (1,787 s for 30 steps against 1,618), with the same loss.

## Each change by itself, at equal tokens

| Loss after step | 10 | 20 | 30 | 50 |
| --- | --- | --- | --- | --- |
| One process, in bfloat16 | 3.247 | 2.797 | 2.626 | 2.204 |
| The release | 3.250 | 2.806 | 2.650 | 2.235 |
| `codec="compact"` | 3.245 | 2.800 | | |
| `--noise 0.05` | 3.267 | 2.807 | 2.615 | |
| `overlap=True` | 3.420 | 2.935 | 2.852 | |
| The same at half the rate | 3.609 | 3.023 | 2.864 | |
| All three | 3.424 | 2.940 | 2.856 | 2.706 |

So the two codings cost nothing that these runs can show, and overlap costs all of it. That is no fault of the swarm: one process with gradients one step old, taken twice the last update ahead, has 2.705 after 50 steps.
Nor did the obvious settings help there:

| Updates ahead | 1 | 2 | 4 |
| --- | --- | --- | --- |
| First beta 0.9 | 2.814 | 2.705 | 2.701 |
| First beta 0.6 | 2.849 | 2.748 | |

These are a run's first hundred steps, in which the gradient turns fastest. [A longer run of a smaller model](170-the-look-ahead.md) lost less. **To try:** no overlap until the warm-up is well over, as `overlap_until` does in reverse, and the race without overlap.

## Local steps

`variants.LocalSteps` is the rival: each replica drifts by its own AdamW, and the stage averages the drifts as DiLoCo does. It needs no change of the protocol, so it stays a script.
On a wide boundary, with a local step for every 16 of a peer's microbatches and five times as many microbatches in a step, it had 2.88 after the tokens of 40 plain steps. Plain steps had 2.37, and overlap 2.82. It was not tuned.
With a boundary of 32 values it had 2.96 after 472 s. Overlap made only three steps in that time on the overloaded machine, so that race is undecided. [A later trial](272-local-steps-at-equal-tokens.md) tuned them.

## What the race found

Coded activations were too small to probe a link with, and a station then took every link for 8 Mbit/s. A step's microbatches took 82 to 126 s, and some were lost. They took 12 to 21 s once a link that has been full was believed.
The first guess, [dripping](174-frames-on-slow-uplinks.md), was wrong: the stall was the same without.

In `real-job-160`, placement put lines of 10 Mbit/s to work, as it priced their rounds at the speed of an idle link. At 0.6 of that it left them resting, and the median of steps 4 to 10 went from 14.5 s to 11.6, in one run each.

## The real job on a quiet machine

`6bd6e28e` took 55.5, 50.6 and 48.3 s a step on `real-job-160-before`. `a75a2e5f` ran the first 16 steps of `real-job-160`, without being overloaded:

| Seed | Median after step 3 | Tokens a second | The death of 5% in step 12 | The three steps after it |
| --- | --- | --- | --- | --- |
| 31 | 12.3 s | 76,600 | a stage counted 281 of 500 | 11.8, 13.9, 15.4 s |
| 32 | 12.7 s | 44,500 | a stage counted 73 of 500 | 61.6, 35.8, 34.7 s |

So step 12 counts as infinite in both. With about four workers in a stage, one death takes too much, and placement does not price that.
