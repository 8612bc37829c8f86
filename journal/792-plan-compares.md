# `plan` compares designs

## The problem

An organiser had to guess the number of stages, and `plan` knew nothing of short vectors, narrow boundaries or a GPU's memory. The fewest stages that fit are often the fastest, and short vectors change which fit.

## What it gives

`--compare` for 1.3B parameters, with `--codec compact --noise 0.05 --overlap`, on `288x20/200:8GB:nat,128x50/300:12GB,96x100:16GB,80x400:24GB,48x1000@80:80GB`. The memory sizes are made up. A cell has thousands of tokens a second, and who of the 640 work.

| Stages | Whole vectors | 8 times shorter | 32 times |
| --- | --- | --- | --- |
| 1 | 63; 48 | 323; 48 | 428; 48 |
| 2 | 107; 48 | 396; 48 | 418; 48 |
| 4 | 202; 128 | **639**; 128 | **734**; 224 |
| 8 | **350**; 128 | 398; 352 | 429; 352 |
| 16 | 188; 224 | 207; 352 | 209; 352 |

So in eight stages short vectors gain little, as the activations fill the links. Their use is to allow fewer stages. The fifteen plans took 29 s on a busy machine.

## The options

| Option | |
| --- | --- |
| Compare whenever `--stages` is left out | That meant one stage, and scripts rest on it. So it is a flag. |
| Multiply each line by what its tokens teach, and name one winner | The factors are from models 36 times smaller, and change with the batch and with overlap. A number would hide that. It names the fastest for each length of vector, and says what is known. |
| The leader's own measure of memory | That is a least bound, for turning a GPU away: a state and a vector or three. With short vectors it is a quarter of the need. `plan` counts copies of the weights: 5, or 7 with short vectors, and 3 more with overlap. It adds one graph and 1.5 GB. |

The counts of copies are from reading the trainer.
