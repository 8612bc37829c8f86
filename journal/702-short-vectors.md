# Short vectors

## The problem

On home lines a dense average is nearly all of a step: `plan` gives 364 s for 1.3B parameters, where the GPUs need 9. The aim was a loss in a third of dense Muon's time, or else to leave the idea out of the product.

## The method

Each matrix has two shared bases, one for each side. A replica whitens its gradient on both sides, adds that to a private residual, and sends the residual's products with the bases. Those leave the residual.
Each side of the average, made orthonormal, is both the update and that side's next basis. It is PowerSGD with one round a step, and with Muon's kind of update.

These are tuning losses of [the small Llama](700-racing-to-a-loss.md) at 32 times. Each row differs from its own baseline in one thing, unless it says more.

| Change | Loss | Baseline | |
| --- | --- | --- | --- |
| Both sides in each step, in place of one by turns | 4.531 | 4.520 | Chosen, as the vector then has one length. |
| An orthogonal update, in place of one running size | 4.194 | 4.225 | Chosen. It needs no state but the bases. |
| The same in place of AdamW without momentum, for all | 4.490 | 4.531 | |
| For the ends: that, AdamW, or a running size for each row | 4.252, 4.260, 4.247 | | So one rule serves all. |
| Muon itself on the average, with a momentum of 0.5 | 4.382 | 4.194 | It orthogonalises noise. |
| A momentum of 0.3 on the update | 4.219 | 4.193 | |
| Only 30% of a part leaves the residual, as in Dion | 4.358 | 4.192 | With 10% and no whitening, 5.647. |
| The residual decays by 3% a step | 4.210 | 4.193 | |
| Whitening by the power 0.35 in place of 0.5 | 4.242 | 4.193 | 0.75 had 4.480 against 4.262. |
| A damping of 0.001 in place of 0.03 | 4.192; 4.262 | 4.194; 4.225 | |
| Inverting in every 8th step in place of every 40th | 4.265 | 4.262 | |
| Only the diagonal of the longer side | 4.199 | 4.194 | Chosen beyond 1,024. |
| The whitened gradient keeps its norm | 4.201 | 4.193 | Chosen, for the guard. A norm of one had 4.185. |
| The look-ahead by a replica's hand-in, in place of its gradient | 4.297 | 4.672 | Chosen. |

## Does it win?

**On real processes it took 0.6 of Muon's time for a better loss, or about half for the same, so the aim is missed there. Reckoned for larger models, it takes about a quarter.** It wins in both, so it is in the product.

`scripts/experiments/learning/lines.py` trained the small Llama with the product's wrapper, on the six lines of `home-6`, without overlap or churn. There was one run of each, side by side.
The machine's load was near 80 for the first eleven minutes, and up to 600 later. The lab found over 1% of the packets late, so **these times are rough**.

| | Steps | Tokens a step | Final loss | A step in those eleven minutes, s | At that pace, s | A step over the whole run, s |
| --- | --- | --- | --- | --- | --- | --- |
| Dense Muon | 72 | 49,152 | 4.062 | 21.2 | 1,525 | 30.3 |
| 8 times shorter | 170 | 18,432 | 3.911 | 5.5 | 940 | 8.1 |

Muon had 3.968 in one process, with no coding. By the slope there, it would have needed about 90 steps for 3.911.
A short round took 3.9 s where its bytes need under 2, and the computing took a second more. So at this size a step was four times shorter, and not eight.

The next rows are `plan`'s rounds for 96 lines of 10, 20 and 50 Mbit/s at a noise of 0.05, times the steps that the Llama of 36M needed for a final loss of 4.42, with one replica and no overlap.
Muon's 105 are extrapolated from 130 steps of 131,072 tokens. The last column assumes that the steps keep their ratios, and adds 9 s of computing.

| | Steps | A round of 36M, s | Of Muon's time | A round of 1.3B, s | Of Muon's time |
| --- | --- | --- | --- | --- | --- |
| Dense Muon | 105 | 10.5 | 1 | 364 | 1 |
| 8 times shorter | 150 | 1.9 | 0.26 | 46 | 0.21 |
| 32 times shorter | 400 | 1.0 | 0.36 | 12 | 0.21 |

In the small races, eight coded replicas cost short vectors 15% more steps. With overlap and lost residuals they cost 47%, and Muon 12%. That would make 0.26 about a third. The default is 8, which gains most of this and can use a large batch.
Local steps were not raced again: earlier trials gave them 0.35 of AdamW's efficiency.

## Where it lives

| Option | |
| --- | --- |
| A flag of the wrapper, around the script's optimizer | The bases would need their own place in saves, seals, sketches, editions and both makings of an update. And the script's momentum would spoil it. |
| **An optimizer, `ShortVectors`, in the wrapper's list** | The bases are its state, so all of those are as they were. |

- **Unlike processors.** A basis follows from one result. A fixed pattern fills the directions that a result lacks, and the small inverse root is in float64. In `unlike.py short`, 2,000 steps had no refusal and no disagreement, and ended 1.9e-7 apart.
- **Counted once.** A hand-in has a name, and its residual is kept only if the reply lists that. An abort or a drop leaves the old one. If the outcome is unknown, the residual goes, as it does at a refusal, a rollback, an edition, or after 40 steps away.
  The first guess was to drop it whenever the replica has a doubt. But on unlike processors every replay raises one.
- **Marks** stay outside the products, so an unused matrix does not move.
- **The guard** had one trial: eight peers with batches tenfold apart, of which one joined late. No honest one was over 1.5 times the usual size. One that scaled its loss by 100 was left out at once, and suspended after five steps. A flipped sign was named after two.
- That trial found that `eigh` in float32 fails or gives NaN for a covariance with many rows of zeros, as an embedding's has: 9 times in 60. Whitening now uses only products. The races still use `eigh`, and so did the trials above it.

## What is left

[A pipeline takes it too](790-short-vectors-in-a-pipeline.md), and `DiLoCo` declines it. A joiner still fetches dense weights: 5 GB for 1.3B parameters.
