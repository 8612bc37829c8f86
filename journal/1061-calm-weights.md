# Calm weights

## The problem

[A margin](907-narrower-margins.md) is twice what a jolt does. Some families are chaotic at the made-up weights, so their margins were larger than their tensors, and [a reversed gradient passed](bugs/the-probe-passes-a-reversed-gradient.md).

## Measured

The median margin over its tensor's size, for 24 layers of width 64 on a CPU. The columns are the factors for made-up vectors and matrices.

| | 1, 1 | 1/4, 1 | 1, 1/4 | 1/2, 1/2 | 1/4, 1/4 |
| --- | --- | --- | --- | --- | --- |
| Llama | 0.26 | 0.11 | 0.12 | 0.10 | 0.08 |
| Gemma | 3.7 | 0.35 | 0.08 | 0.10 | 0.07 |
| Qwen3.5 | 64 | 14 | 6.1 | 19 | 0.25 |
| Qwen3-Next | 96 | 19 | 9.6 | 12 | 0.21 |

**A wrong guess:** that the vectors were to blame, as these norms add 1 to them. Both must shrink.
One small size for all lost too: the widest tenth of a Llama's margins went from 7 to 40 times their tensors.

## The rule

The trainer that poses the question keeps the usual size unless most margins are over half of their tensors. Then it halves all weights, up to three times, until most are within a third. That costs it 6 to 14 more passes, or up to 24 at the very worst, once for an edition.
Any trainer warns if most of its answer's tensors could be halved unseen. The manual says so.

With two questions each, for Llama, Mixtral, Gemma 1 to 3, Qwen3.5, Qwen3-Next and a ReLU network, a halved gradient never passed. Honest trainers in bfloat16 or float16 were at most 0.3 margins apart. No GPU was tried.
**A ResNet-50 with batch norms over four samples is chaotic at every size.** It passes a halved gradient, and warns.

## Honest trainers that differed

| | The cause | Now |
| --- | --- | --- |
| [Another attention kernel](bugs/padding-outvotes-an-honest-kernel.md) | Places that may attend to nothing | Outputs at padded places are left out. Taking the padding out [hid a fault](bugs/a-kernel-that-ignores-padding-passes-the-probe.md) |
| [Autocast in frozen layers](bugs/frozen-layers-outvote-autocast.md) | Only trained weights were jolted | The smallest frozen ones are too, up to 16M values. That ResNet went from 13 margins to 0.48 |

Making frozen weights up as well would take no copies. But a module may cache what it derives from them, and would keep the made-up result. Hooks that jolt activations could be compiled into a module for good.
A mask is known by its name. One that a module derives from its tokens is not seen, so its kernels may still differ.
