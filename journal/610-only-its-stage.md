# A volunteer builds only its stage

## The problem

`Job.build` made the whole model and then cut it: 5.4 GB for a stage of 0.6. A run from scratch takes its first weights from the trainers, so a stage must keep the very weights that the seed gave it. And the cut runs the whole model once, to learn which weights belong to its start and its end, and to try itself out.

## The options

Only the last was built.

| Option | |
| --- | --- |
| Build on `meta`, and initialise what is kept | Other weights than before, as one generator runs through all the layers. The cut's trial needs values, and so do routers. |
| Record every operation, and replay the stage's | Each family's own initialisation would have to be traced through its temporaries. |
| Free each foreign weight once it is drawn | The peak has the largest tensor. Llama 3.2's embedding is twice a stage of its layers. |
| **Hollow weights** | The model's own code runs as ever. Foreign matrices of one size are views of one buffer of untouched zeros. Their draws are made in pieces, into its first 4 MB, which leaves the generator where one long draw would. |

It builds twice: first with all matrices hollow and no draws, to see what the cut keeps.

## Measured

Growth of the process's peak, in MB, for 8 stages on Linux. Where both were built, the weights' digests are equal. The CPU time stays about 30 s, which is that of the draws.

| Model | Stage | Its weights | Before | Now |
| --- | --- | --- | --- | --- |
| 1.35B, 32,000 words | 0 | 869 | | 936 |
| | 3 | 607 | 5,402 | 680 |
| | 7 | 667 | | 740 |
| 1.24B, 128,256 words, tied | 0 | 1,051 | | 1,134 |
| | 3 | 487 | 5,998 | 581 |

A tiny model of each causal family of transformers 5.27 was cut in two both ways. All 141 that could be built and cut have equal weights and buffers.

## What it costs

- A family that reads what it has drawn, as for a truncated normal, gets whole draws. Its peak has one foreign tensor of each size.
- Reading untouched zeros takes no memory on Linux. macOS was not tried, and may likewise keep one tensor of each size for a moment.
- A volunteer tries the cut with hollow weights. `init` still tries it on the whole model.
