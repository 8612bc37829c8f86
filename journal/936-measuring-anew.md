# Measuring anew: the rivals, and plain averaging

The page of benchmarks had figures of some twenty commits, and its races were three releases old. [It now has](../docs/benchmarks.md) those of today's build. This entry has the rest: single rounds, spoilt runs, and what was not done.

Two machines were used. One had 32 cores and ran nothing else. The other gave ten cores, while its other 22 had a load of 50 to 260.
**I took those ten for quiet, and they were not.** They slowed with the others' load, so anything that needed over half of them was spoilt.

## Plain averaging

`7cfb1d8d` and `009f696a` ran in turn on the idle machine, both under the newer lab. `394f3b0a` ran under its own. No round aborted, nobody was omitted, every average was right, and at most 0.04% of the packets were late.

| `mixed-64`, floor 5.89 s | Seed | Waits, s |
| --- | --- | --- |
| `7cfb1d8d` | 3 | 6.88, 8.01, 7.37, 8.15, 7.48 |
| | 4 | 7.85, 7.57, 7.22, 7.34, 7.46 |
| | 5 | 7.29, 6.92, 7.12, 7.23, 7.06 |
| `009f696a` | 3 | 7.09, 7.21, 7.28, 7.26, 7.15 |
| | 4 | 7.21, 7.46, 7.39, 7.69, 7.10 |
| | 5 | 7.54, 7.10, 7.15, 6.98, 7.59 |
| `394f3b0a` | 5 | 7.33, 7.66, 7.51, 7.72, 6.87 |

The means are 7.40 s and 7.28 s. The new build is slower with two seeds and quicker with one, so a loss of 2% is neither shown nor ruled out.

`attrition-80` ran both builds side by side, beside four races of hivemind, on a machine that was 86% busy. With seed 16 the waits were 53.2, 48.3, 59.5 and 56.0 s, against the release's 49.0, 53.8, 54.5 and 57.2.
With seed 15 the host withheld a sixth of the processor time, and neither build ended four rounds within my limit of 350 s. The release had begun its fourth. The new build had not met two of its third round's faults, so it was probably behind.

**Starved of processor time, the new build did worse once.** With three such swarms on the ten cores, its first round aborted after 117 s with nobody in time, where the release's committed after 88 s. That is one run, and was not traced.

`commonweal-640-tenth` was not run, so [its round of 79 s](345-what-the-new-rules-cost.md) is still not traced.

## Large states are no regression in steady steps

[Light swarms with states of 97 MB](771-where-the-links-stand.md) had taken 17 to 23 s a step, four at a time. This is `real-job-32` at half its sizes and rates, with 90 kB of plain activations, no faults and eight steps. At most two swarms shared the ten cores, and at most 0.1% of the packets were late.

| Build, states | Seed | First commit, s | The next steps, s | Tokens a second from step 4 |
| --- | --- | --- | --- | --- |
| `3076dd0d`, 5 MB | 31 | 58 | 11.1, 9.3, 11.3, 9.7, 11.9, 10.2, 9.0 | 97,700 |
| | 32 | 61 | 15.1, 8.6, 15.8, 12.5, 13.2, 14.3, 9.9 | 77,600 |
| `3076dd0d`, 97 MB | 31 | **136** | 7.7, 15.3, 10.7, 11.7, 10.4 | 91,500 |
| | 32 | 65 | 23.7, 15.4, 15.4, 15.9, 13.8, 12.9, 5.5 | 80,400 |
| `009f696a`, 97 MB | 31 | 54 | 11.8, 12.2, 14.1, 13.0, 12.3, 12.6, 5.6 | 88,600 |

From the fourth step on, neither the states nor the build make a difference beyond that between seeds. So the 17 to 23 s were probably overload, and the first steps.
**The start is worse than the release's.** With seed 31, steps 1 and 2 aborted with no fault, and with seed 32 the second took 24 s. That looks like [the wait for the first states](bugs/a-first-step-waits-for-the-archives-states.md), which [was worked on afterwards](908-a-stage-of-two.md). I did not run it again.

## hivemind

It had been given no compression, so `--coded` now gives it 8 bits, and our run a target of 1.5 s. **Its groups split in every run**, where in [the earlier race](96-looking-ahead.md) each had all eight peers.
I first blamed the load, but they split on the other machine too. That was 86% busy, so the cause is still open. The page therefore keeps its earlier, better figures.

| Its settings | Seconds to a loss of 2.9 | To 2.6 | A step, s |
| --- | --- | --- | --- |
| As before: 2 s to find a group | 153, 166, 168, 175, 211 | not in five minutes | 13.3 to 16.2 |
| 4 s | 159, 183 | not in five minutes | 12.0, 16.1 |
| 8 bits, 2 s | 130, 140, 202 | 268 in the first | 10.6 to 14.9 |
| 8 bits, 3 s | 131 | 268 | 11.2 |
| 8 bits, 4 s | 169, and never | not in five minutes | 14.0, 15.5 |
| 8 bits, 3 s, overlap and a batch of 480 | never | | 20.9 |

Five races at once on the ten cores spoilt one seed for all: ours took 183 to 225 s, and hivemind's did not end. Ours were run again, three at a time.
With overlap we now use 85% of the compute, where the earlier race had 94%. The machine was busier, and the trainer has more checks. Those two were not parted.

## gloo

On `volunteers-16` its rounds took 85.2, 83.1 and 82.5 s, and with eight buckets 82.4, 85.7 and 85.1. Ours took 43.0 to 44.4. On `fast-16`, 1.3, 0.7 and 2.5% of our packets were late, and none of gloo's.
On `mixed-64` it took 36.4, 36.4 and 36.5 s, and ours 8.2 s and then 7.5 to 7.7.

## The first version

It averages as fast as today's build, and cannot run the real job's scenario. It has no overlap, no bound on the noise, and no coded activations.
I gave it the 160 volunteers with 8-bit activations and a target of 30 s. Its steps took 100, 84 and 75 s, but **those times are void**: it was starved of cores, and its peers wrote 43 GB and filled the disk. I had not estimated that beforehand.
The nearest sound figure is [the 50 to 54 s of `6bd6e28e`](935-the-figures-of-earlier-builds.md#the-real-job), the release after it.
