# The races on real lines

## The problem

Two aims [had never been measured](791-a-race-on-real-lines.md). On the real job's mixture of lines, training was to reach a held-out loss in half the time of `009f696a` with AdamW. On home lines, short vectors were to take a third of dense Muon's time.
**Both are missed.** The first takes 0.58 of the time, and the second 0.70.

## The question for more machines

How long does real training take to a held-out loss behind the lab's links, on this build and on `009f696a`? The first attempt put eight swarms on 32 cores, and none passed its fourth step.
Sizing confirmed that. On one core of an EPYC (Zen 5), a microbatch of 512 tokens takes 0.04, 0.04 and 0.13 s in the three stages, so a step's 32 take 7 s of processor time before any update or look-ahead. One swarm holds 13.4 GB.
A race that is to be bound by its links needs about eight cores to itself for ten minutes. Some thirty races are needed, and 32 cores hold four at a time: 75 minutes of a machine that runs nothing else.
So each race got a machine of eight cores, with its whole swarm and its emulated links inside it.

It took up to 13 such machines at once, and 93 core-hours. That includes two things that the question did not name: 40 of the tuning runs, and six races of [the look-ahead's reach](961-what-the-races-found.md).

## The method

    swarmweave lab exec scenarios/race-32.yaml --out out/race -- python scripts/experiments/learning/lines.py TOKENS \
        vocabulary=8192,width=384,layers=3,context=128,batch=128,stages=3,overlap=part,churn=0.01,SETTINGS

The Llama has 12M parameters, with [a BPE of 8,192 tokens](700-racing-to-a-loss.md). A step has 16,384 tokens. Each minute 1% of the volunteers die, and a newcomer takes the line. Every race has `--noise 0.05` and the compact codec.
The build is `3076dd0d`, with torch 2.13 on EPYCs (Zen 4) in bfloat16, where a microbatch takes about 0.055, 0.055 and 0.155 s.

The rate falls to nothing by a race's last step, so each method got the number of steps that should bring it to the release's loss. The time runs from the first commit, which came 26 to 52 s after the start.
The eleven fastest lines begin. The other 21 all come after the first commit, and that rush costs either build one to three minutes. The *late step* is the mean of the last 25.

| Method | `SETTINGS`, beside `ends_rate=0.008` |
| --- | --- |
| AdamW | `steps=60,rate=0.0005,beta=0.8,embedding_rate=0.3` |
| Muon | `steps=50,update=muon,rate=0.008,beta=0.7,embedding_rate=0.2` |
| Short vectors | `steps=65,shorter=8,rate=0.002,embedding_rate=0.2` |

[48 more runs in one process](960-tuning.jsonl) chose those by the tuning loss, and AdamW had the most. The embeddings' rate mattered most: from 0.03 to 0.1 it took AdamW from 5.56 to 5.24.
With the earlier rates, the release ended at 5.62 after 574 s, and short vectors at 5.32 after 388 s. **Those rates would have come near the aim, falsely.**

## On the mixture of lines

[Every race that ended](960-races.jsonl) is a line there, with its curve. Lists are by seed. The first, fifth and sixth rows ran in turn on one machine for each seed, and the others on other machines.

| | Seconds | Over the release's | Final loss | Late step, s | Aborts |
| --- | --- | --- | --- | --- | --- |
| `009f696a`, AdamW | 624, 719, 644 | 1 | 5.215, 5.186, 5.179 | 7.9, 8.2, 8.9 | 2, 0, 0 |
| The same without overlap, 55 steps | 644 | 1.03 | 5.217 | 9.4 | 1 |
| `009f696a`, Muon | 519, 498 | 0.76 | 5.176, 5.170 | 8.5, 7.4 | 0, 1 |
| This build, AdamW | 460, 471 | 0.69 | 5.204, 5.201 | 7.0, 6.0 | none |
| Muon | 409, 484, 391 | 0.65 | 5.206, 5.181, 5.203 | 6.6, 8.3, 6.9 | none |
| **Vectors 8 times shorter** | 429, 335, 397 | **0.58** | 5.186, 5.168, 5.143 | 5.0, 4.1, 4.9 | none |
| 4 times shorter, 60 steps | 362 | 0.58 | 5.107 | 5.4 | none |
| 8 times, and a boundary of 96 values, 60 steps | 403, 354, 272 | 0.52 | 5.229, 5.254, 5.175 | 5.1, 5.3, 4.1 | none |
| The same, 70 steps | 434 | 0.70 | 5.085 | 4.7 | none |

Near the end a step is worth about 0.015 of the loss. By that, 4 times shorter would have needed about 0.52 of the time, and the narrow boundary 0.53. Its later stages also have embeddings of their own, so it is a larger model.

Each change by itself:

- **The new step** takes 0.69 of the time with the same optimizer. Its late steps take 0.80, and the rest is the rush of joiners, and no aborts.
- **Muon** saves a sixth of the steps. That gave 0.76 on the release, and 0.96 on this build, which is within the noise.
- **Short vectors** take 0.90 of Muon's time. Their steps are a third shorter, and they need 1.3 times as many.
- **The narrow boundary** takes about 0.9 of that, which is within the noise too. In two of three seeds it put 16 volunteers to work in place of 13.

## On home lines

`home-6` with `stages=1` has six lines of 10 to 50 Mbit/s, at a fifth of their rates.

| | Seconds | Over Muon's | Final loss | Working |
| --- | --- | --- | --- | --- |
| Dense Muon, 50 steps | 747, 812, 717 | 1 | 5.214, 5.213, 5.195 | 3.7, 3.2, 3.4 |
| **Vectors 8 times shorter**, 70 steps | 484, 582, 533 | **0.70** | 5.193, **5.327**, 5.082 | 3.1, 2.5, 2.1 |
| The same without overlap, 60 steps, the third seed | 421 | 0.59 | 5.198 | 6.0 |
| 4 times shorter | stopped in step 21, at 14 s a step | | | 1 at the end |

The second seed, with two deaths, did not reach Muon's loss. The other seeds had no deaths.

## Why they are missed

- **Short vectors are bound by the processors here.** On home lines their averaging takes 2.4 s against Muon's 10.9, but a step takes 6 to 7 s. With 1.4 times the steps, a third would need one of 3.6 s.
  On the mixture, `plan` gives them 3.0 s, and the eight cores were 62 to 74% busy, against about 42% for the release. With every line four times as fast, the release took 320 s and Muon 257, but **short vectors 442**, to a loss of only 5.26. One seed each.
- **Their trainers are [fenced for slowness](961-what-the-races-found.md#a-first-whitening-looks-like-a-freeze),** so two or three of six work.
- **Muon is worth 1.2 times AdamW's steps,** once AdamW is tuned as well, where 1.75 was hoped for.

## Limits

- A race has a million tokens, and ends at a loss of 5.2. It says little of a long run, where [Muon led short vectors](700-racing-to-a-loss.md).
- The mixture's lines have a twentieth of their rates, which gives activations and compute the real job's proportion. A worker's vector is then about 3.5 times as heavy for its compute as there, which favours short vectors. The faster lines above mend that, and have too few cores.
- The machines differed 1.7 times in speed, and other tenants took up to 12% of their time in the three paired rows, and up to 18% on home lines. The release and dense Muon on home lines lost more of it than short vectors did, so the ratios may flatter.
  The lab calls a run overloaded above 1% of late packets. One race of short vectors had 1.6%, and those of home lines with Muon 1.5 to 2.0%. So had the one without overlap there, and the release on the faster lines.
- Four races on machines that lost 24 to 44% were stopped, and are not listed. Nor are those that I stopped to change the start or the rates.
- With three stages, home lines are bound by activations: a step took 25 s with Muon, and 12 s with short vectors. I stopped both early.
