# A race on real lines

## The problem

[Earlier races](700-racing-to-a-loss.md) were in one process. The aim was a held-out loss in half the time of `009f696a` with AdamW, by real training on the real job's mixture of lines, with churn. On home lines, short vectors were to take a third of dense Muon's time.

## Tuning, in one process

The Llama has 12M parameters: a width of 384, three layers in three stages, and the BPE of 8,192 tokens on the same text. A step has 16,384 tokens. Two replicas look two updates ahead, as a pipeline's do. The head's rate is 0.006 and the embeddings' 0.03, from the earlier races of that width. [Each race](791-races.jsonl) has one seed, and only AdamW had several rates.

| | Steps | Rate | Final loss |
| --- | --- | --- | --- |
| AdamW | 80 | 0.002; 0.001; 0.0005; **0.00025** | 5.987; 5.518; 5.257; **5.230** |
| Muon, with a momentum of 0.8 | 50 | 0.006 | 5.346; 5.268 alone, with no overlap |
| Vectors 8 times shorter | 80 | 0.002 | 4.962; 4.875 alone |
| Muon, with a boundary of 48 values, and 96 of a stage's own embedding | 50 | 0.003; **0.0005** for the projections | 5.730; **5.488** |

So a narrow boundary's projections want a tenth of Muon's rate. The example has one rate, and so stores them eight times larger.

My first rate for AdamW was too high, and would have flattered the rest by a quarter of a nat. Short vectors lead here, where they trailed Muon after 400 steps, so 80 steps say little of a long run.

## On real processes: no result

**Neither aim was measured** in this attempt. [The next](960-the-races-on-real-lines.md) measured both.
[`lines.py`](../scripts/experiments/learning/lines.py) races a pipeline behind the links of `race-32` or `home-6`, with churn, on this build or on `009f696a`. With tiny models it has run to the end on both.
I planned 18 races of the 12M model for half an hour of a quiet machine with 32 cores, up to eight at a time. **None got past its fourth step**, on either build. Steps took 100 s or more, where `plan` gives under 10.

- That machine was an AMD EPYC, and I had sized all on a Xeon with AMX. `network.py` computes in bfloat16. The likely cause is that this processor has no quick products for it, which I could not check.
- Eight swarms at once also filled its 128 GB. One of 32 volunteers takes about 15 GB.
- I should have timed one microbatch there, and chosen the type and the number of races by that. Do so first.

The only whole-size steps were six of dense Muon on the Xeon, under a load of 80: 10 to 20 s each.

What there is, is a reckoning. Muon needs about 0.7 of AdamW's steps, at the same time for each. `plan` gives a step of 2.30 s with short vectors on these lines, and 6.78 s without. They also needed fewer steps than AdamW. So a half seems within reach of short vectors, and not of Muon alone.
But a step this small has mostly vectors to send, and the real job's has mostly activations. There [short vectors gain little](792-plan-compares.md) unless the stages are fewer or their boundaries narrow.

That start also showed that **a stage's first state is made by whichever trainer comes first**. It was a line of 1 Mbit/s, and all waited 157 s for its upload. The race now lets its fastest lines come first. The product is unchanged.

## On unlike processors

`unlike.py --stages 2` took 2,000 steps with overlap. Each stage had a trainer with AMX, one with AVX2, and one with plain AVX-512 that joined halfway. The archive replayed with scalar kernels. The machine's load was up to 250, and its disk was full for a moment.

| | Refused as diverged | Checkpoints that disagreed | Furthest apart at the end |
| --- | --- | --- | --- |
| Short vectors | none | none | 3.6e-7 |
| Muon | none | none | 5.6e-4 |

The full disk aborted one step of Muon's. With short vectors, both trainers that had been there from the start ended as [suspects](790-short-vectors-in-a-pipeline.md#what-is-left). With Muon none did.

## On a GPU

None could be had, so no pipeline has run on one yet. `test_gpu.py` has a case for short vectors, which has passed only with CPUs in the GPU's place.
