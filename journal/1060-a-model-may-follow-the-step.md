# A model may follow the step

## The problem

[The jury](741-a-known-answer.md) let answers of *later* steps convict, and a trainer that waited never answered again. That holds for a model which changes once.
One that skips other blocks in every step [had its honest trainers stopped](bugs/a-model-that-follows-the-step-is-outvoted.md). And a trainer that waited [heard of nothing else](bugs/a-waiting-trainer-hears-nothing.md).

## The options

| | |
| --- | --- |
| Convict if the others gave one answer before and after | No. A model that differs in every sixteenth step would be convicted there |
| All answer in every step that is a multiple of some number | No. A joiner would wait for it, and with overlap two scripts see other steps in one step's work |
| Ask for `check_gradients=False` | No. Such programs trained well before there was a probe |
| **Only answers of one step convict, and a model that keeps changing is not judged** | Chosen |

## The rule

- **A trainer that waits follows the run.** After 4 s, and then after at most 32, it goes back to its loop, catches up, and answers in that step. So it also hears of a stop, a move or an edition.
- **Meanwhile the others answer in every step**, until they share one with it, or it has come back six times.
- **It stops only if a larger group has answered otherwise in one of its steps [since it last worked](bugs/a-slow-schedule-stops-the-fastest-trainer.md)**, and it is still outvoted with a later step's answer.
- **A trainer whose answer has changed twice is restless**, until it gives one answer in three steps. The restless hold nobody up, and count as one group against the steady. So one flaky machine is still held to its stage, and a stage whose model follows the step trains unjudged. The precedent keeps that for the next leader, which logs it.

## Measured

| Five trainers and 2,000 steps, in the jury's test | The most steps that one waited | Answers, where about 200 are due |
| --- | --- | --- |
| One of 28 functions in each step | 2 | 215 |
| One of two | 24 | 412 |
| Another in every sixteenth step | 16 | 283 |
| Another every 300 steps | 11 | 275 |

Six real trainers with LayerDrop had no abort in 187 steps, and nobody waited for 15 s.

## What it costs

A bent trainer is benched at once, as before, but stops some ten seconds later. One in a tie takes microbatches every half minute and gives them up.
A bent gradient passes in a stage whose model changes all the time, and if most of a stage's machines go bad at once, each in a way that keeps changing.
The warning that names `revoke` now comes after 15 s and not 2, as an honest wait may take 10.

## Editions

The jury took the highest edition for the run's, so [going back ended its precedents](bugs/going-back-an-edition-ends-the-precedent.md). It is now told which one holds.
And two machines that agree [begin an edition though they have one voice](bugs/one-persons-machines-never-begin-an-edition.md), once the last precedent's peer has no seat, or has not answered for a minute.
So one person's two bent machines can be the first of an edition, as they can of a run.
