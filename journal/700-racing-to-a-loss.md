# Racing to a loss

## The problem

Tokens a second say nothing of what a model learns. Earlier trials had bytes for tokens, no look-ahead, and one rate for all tensors.
[`scripts/experiments/learning`](../scripts/experiments/learning) races in one process, with all the replicas, their look-aheads, the coding's noise as Gaussian noise, and lost residuals.
[Every race](700-races.jsonl) is a line there, with the settings that differ from `setting.py`'s.

The text is the sources of Debian's `linux-doc-6.1` without its translations, and of `python3.11-doc`: 32 MB. The tokenizer is a byte-level BPE that is trained on it.
One file in 40 is held out for tuning, and another for the **final** loss, which chose nothing. A figure has one seed unless it says otherwise.

## A Llama of 36M parameters, on one H200

Its width is 384, with six layers and a vocabulary of 32,000, so two thirds of it are the embeddings and the head. It takes 400 steps of 16,384 tokens.
*Muon's steps* are those that it needs for the same loss, between its races of 200, 280 and 400.

| | Rates tried, and **the best** | Final loss | Muon's steps | Four replicas, coded, with overlap |
| --- | --- | --- | --- | --- |
| Muon | **0.006**, 0.012 | 4.231 | 400 | 4.306 |
| Vectors 8 times shorter | **0.002** | 4.311 | 343 | |
| AdamW | 0.0004, **0.0007**, 0.0015, 0.003 | 4.394 | 292 | 4.445 |
| 32 times shorter | 0.001, **0.002**, 0.003 | 4.431 | 273 | 4.823 with no look-ahead |
| The same, with dense ends and AdamW for them | 0.002 | 4.414 | 281 | |
| 128 times shorter | 0.002 | 5.087 | under 200 | |

The head's rate is 0.006, and 0.015 was worse for Muon and for short vectors. The embeddings' is 0.03. **A large vocabulary does no harm:** dense ends gain only 0.017.
The two races of short vectors with the look-ahead did not finish in the machine's time, as `eigh` took most of theirs.

| Larger batches | Tokens a step | Steps | Final loss |
| --- | --- | --- | --- |
| Muon | 65,536 | 100 at a rate of 0.012; 150 at 0.008 | 4.611; 4.338 |
| Muon | 131,072 | 130 | 4.301 |
| 8 times shorter | 65,536 | 150 | 4.413 |
| 32 times shorter | 65,536 | 100 at higher rates; 200 | 6.055; 4.591 |

These read the text up to twice. At 32, a step has too few directions, and more tokens buy little.

## A Llama of 1.4M parameters, on CPUs

Its width is 128, with four layers and a vocabulary of 2,048. It takes 500 steps of 2,048 tokens.

| One replica | Final loss, with three seeds |
| --- | --- |
| Muon | 3.942, 3.947, 3.933 |
| Vectors 8 times shorter | 3.998, 4.025, 4.018 |
| AdamW | 4.021, 4.028, 4.015 |
| 32 times shorter | 4.125, 4.139, 4.157 |

Here 0.1 of the loss is worth about a quarter more steps.

With eight replicas that are up to threefold apart, and the noise of 3 bits up and 4 down, these are tuning losses:

| | No overlap | Late, with no look-ahead | Looking ahead by its own gradient | By its own hand-in |
| --- | --- | --- | --- | --- |
| Muon | 4.002, with one replica and other rates | 4.167 | **4.070** | the same thing |
| 32 times shorter | 4.263 | 4.384 | 4.672 | **4.297**; 4.328 at half the reach |

At its best rates, Muon went from 3.960 alone to 4.011 with those replicas and its look-ahead.
Vectors 8 times shorter went from 4.022 to 4.196, with each replica also losing its residual in one step of 200. A lower rate had 4.214. A replica has only some 256 tokens here.

| Larger batches, one replica | Tokens a step | Steps | Tuning loss |
| --- | --- | --- | --- |
| Muon | 8,192 | 125 | 4.106; 4.165 with a momentum of 0.9 in place of 0.8 |
| Muon | 49,152 | 50; 72 | 4.241; 3.987 |
| AdamW | 8,192 | 200 | 4.111 |
| 8 times shorter | 8,192 | 125; 200 | 4.247; 4.022, or 4.096 with four replicas, coded, with overlap |
| 32 times shorter | 8,192; 32,768 | 200; 125 | 4.321; 4.494 |

## Wrong guesses

- **One rate for all tensors flatters Muon.** With one, AdamW had 4.469 and Muon 4.050. With rates of their own for the head and the embeddings, they had 4.050 and 3.960. So Muon is worth about 1.4 times the tokens here, and not 1.75.
  The ready trainer has only one rate, so it may have much to gain.
- The look-ahead as it was would have served short vectors. It was worse than none.
- A lone replica's look-ahead is exact, so only races of several show anything of it.

## Limits

The runs are short, and the real model is 36 times the larger one. Each method had a few rates, and short vectors had the most tries on the small model.
