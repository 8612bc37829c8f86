# A pipeline from a Hugging Face model

## The problem

A stage took one tensor, so there were no masks, and the user had to cut the model by hand. Doing that to a tied Llama
gave two stages a copy each of the embedding. They trained apart, and nothing said so.

## Cutting

`torch.distributed.pipelining` did not serve. It traced a small tied Llama in 2.8 s. But it gave the first stage and the
last their own copies of the tied weight, which is the bug again. It sent the full mask and the rotary tables across every
boundary. And under torch 2.16 and transformers 5.23 the result did not run, even on the input that it was traced with.

So every stage calls the model's own `forward`. Gates stand in for the layers: they pass over other stages' layers, put
the hidden states in where this stage begins, and raise where it ends. The token ids and the mask travel with the hidden
states, and the model makes its own positions and masks from them.

Other stages' weights are replaced by a NaN that is expanded to their shape, and so takes no memory. I first meant to use
zeros, but a bias that is really needed is zero too at the start, and the check would have passed. That check runs the
stages on a sample, and wants the model's own loss. It refuses Mixtral with its router's loss, for one.

The suite compares Llama, GPT-2, Gemma 2, Bloom and Mixtral with the whole model. Another 21 families were tried once,
from Mistral and Qwen to OPT, Falcon and Mamba, and none needed a line: their gradients were within 7e-7.

A stage's cost is the number of weights that each token is multiplied by. So the head counts, and the embedding does not.
Attention's share, which grows with the length, is ignored, and a mixture's idle experts are counted.

## A tied head

| Option | Why not |
| --- | --- |
| Two copies, whose gradients the two stages add, as Megatron does | Each would need the other's results, to step and to catch up, and for as long as its own are kept. |
| The last stage fetches the weight after each step | 65 million values for each of its peers, and the gradient must still get back. |
| Refuse such models | Gemma, GPT-2 and the small Llamas are tied. |
| **The first stage has both ends, and the stages make a ring** | Chosen, and the only one built. |

Every weight then has one stage, so states, catching up, the archive and exports are as they were. The last stage hands its
output to any peer of the first, which computes the loss in one task. That peer need not be the one that began the
microbatch, so each visit counts for half its weight. The ring costs one more boundary. The planner knows that its ends
have two neighbours, but does not place the last stage near the first.

## Too many microbatches in an early stage

Both designs were tried. A bound in the station, which starts no forward pass while its trainer holds so many, took five
lines, and was measured without being committed. On 8 stages of 4 peers in made-up time, 400 microbatches took:

| Bound | none | 16 | 8 | 4 |
| --- | --- | --- | --- | --- |
| Seconds | 33.7 | 43.2 | 65.7 | 104.7 |

A pipeline's speed is what it holds over its round trip, so that was no good. The trainer bounds its *graphs* instead,
and computes the other microbatches again. A first stage of two layers with 32 under way held 1,436 MB, and with
8 graphs 359 MB, for 19% more processor time (one run each). A later stage still keeps one activation for each.

## The rest

- **Weights.** With masks, microbatches have unequal numbers of tokens, and a mean of means is not one process's loss.
  The loss's weight goes back with each gradient, and a peer hands in the sum of those.
- **Evaluation** rides in a step, as microbatches that count for nothing. That needs no protocol, and survives the same
  faults. But nobody adds up the last stage's shares.
- **Clipping** uses the norm in the receipt ([69](69-all-stages-or-none.md)), so a peer that replays a step clips alike.
- **No padding.** Each stage's vector has its own length. Placement and the estimates for catching up still assume the longest.
- **Coded activations** moved the small Llama's gradients by at most 0.7% with `bfloat16`, and 2.8% with `int8`. Nothing
  carries the rounding over to the next step, and no long run has shown what it does to the loss.

## What was measured

In `test_causal_lm.py`, a tied Llama trains in 4 stages of 2 replicas, with masks, clipping and held-out microbatches.
One stage's round is made to abort. The gradients and the final weights are within 1.2e-6 of one process's.

Once, by hand, eight processes trained one for 40 steps with dropout and `int8` everywhere. A peer of the first stage
was killed and another joined. The export loaded in `transformers`, still tied, and equal to every replica.

Nothing here has run on a GPU, at full size, or as a ring on the lab's links. A cut by hand that passes no `model` can still
untie a weight unseen.
