# A known answer

## The problem

A trainer whose gradient was bent, but still pointed downhill, [counted until it was revoked](660-a-stage-checks-its-gradient.md#what-remains). Its own numbers cannot show that, as some models bend theirs on purpose. [A second machine can](730-attacking-the-answers.md#shared-data).

## The options

| | |
| --- | --- |
| A probe's gradient at the true state, as a part of the weights' sketch | No. An archive has no input, and stored checkpoints lack the part. Replicas whose weights have been equal for 16 steps must then agree exactly, which unlike GPUs' gradients do not. A tie aborts steps. |
| The same in a ballot of its own, every so many steps | No. All must probe in one step, so a joiner works unchecked until then, and again after each restart. |
| The first trainer's answer as a part of the recipe | No. No trainer has a microbatch before it is placed, and one bent founder would shut all others out. |
| Each trainer makes up its own input, from its microbatch's form | No. Shapes differ, and made-up tokens or offsets may be invalid, which on a GPU ends the process. |
| **One trainer's microbatch as the question, made-up weights, and a vote at the leader** | Chosen: `question.py`, `examination.py` and package `jury`. The answer is the same at any step, so a joiner is checked before it works. |

## The rule

The first trainer of a stage to get a microbatch poses the question: its shapes, tokens and masks, and whether the module must be evaluated because it draws. The leader keeps that in memory, and gives it to the others.
An answer is a sketch of each output and each gradient, for that input and weights that come from a hash. The weights keep their hooks, and overlap in memory, so they take about that of the largest.

A trainer answers before its first microbatch, and then every 400. A `Stage` [checks its slope](660-a-stage-checks-its-gradient.md) first, or one that reverses its gradient could tie with a sound one. Every 5 s a thread asks how it stands, until the run has gone on for eight steps without it:

| Among the trainers that were heard in the last minute | It |
| --- | --- |
| No other group is larger, or as large and older | works |
| A larger group has answered otherwise, at its own step or a later one | answers once more, and then stops with an error |
| Otherwise | waits, and the others are asked to answer again. Meanwhile it gives its microbatches up, or hands in a weight of 0 |

Earlier steps' answers convict nobody, as a model may change with the step. An answer that changes loses its age, so of two that agreed, the one that goes bad waits. A person has one voice.
Nothing is stored, and no step waits for a vote. Trainers tell a new leader their answers, and how old those are.

**Margins,** which are [now narrower](907-narrower-margins.md). Each trainer computes the probe again with all values jolted by 1/64. A tensor's margin is twice its move, and at least half the largest move among tensors of its shape. Two answers are held to the wider margin.
A microbatch of under 1,024 tokens has three tries with other weights, and a tensor must differ in all three.

## Measured

Float32 against bfloat16 autocast on a CPU, with 12 questions for each model, and 4 for the deepest. No GPU was tried.

| | The worst distance, in margins | The median margin, of a tensor's size | Tensors in which a zero would show |
| --- | --- | --- | --- |
| Llama of 4 and 24 layers, GPT-2, Gemma 2 | 0.06 to 0.11 | 22 to 40% | 79 to 98% |
| Mixtral and Qwen3's experts, 8 to 1,024 tokens | 0.06 to 0.33 | 20 to 47% | 78 to 91% |
| ReLU networks, convolutions, clamping hooks, a straight-through estimator | 0.06 to 0.37 | 33 to 92% | 50 to 100% |

A bend within a pass reaches all tensors before it, and one of them is enough. The tests have GLM's shrunk embedding, a halved pass, one halved tensor, and half of a gradient's values lost.

**Wrong guesses.**
- That a small jolt with a wide factor would do. With 1/256, rounding flipped a ReLU or a router that the jolt had not, and honest answers were up to 78 moves apart. Hence the large jolt, and the tries.
- That tensors of one shape could share their largest move. A Llama with one tensor at a tenth then passed.
- That a trainer could ask between its microbatches, and simply wait. The step then waited for it, the others fell silent, and after a minute the bent one was the only voter.
- That smaller weights would narrow the margins. They did for ReLUs, but hid the queries' and keys' gradients.

## What holds

If a trainer's module differs in the probe by more than the margin, from a group of its stage that is larger or older, none of its work counts, [even if it joins just as the leader changes](906-a-precedent.md). If that begins in mid-run, about 400 more of its microbatches do.
If it is the older itself, it works until the others outnumber it. That an honest trainer passes is measured, and not proved: one that computes in 8 bits beside others that do not may need `check_gradients=False`.
A trainer that cannot answer, as for want of a second copy of its gradients, warns and tries again. The loss function of a `Stage` is not asked, as a script may keep scores in it.

## What no probe can see

Each has two histories in which all machines see the same. All assume that one volunteer's fault must not stop the run.

1. **One against one.** A stage has only A and B, whose answers differ. In one history the run's model has A's bend on purpose, and B's script has lost that line. In the other A has it by mistake. Any rule picks the same trainer in both, or stops both.
2. **A fault that spares the probes.** Assume that some microbatch is computed only once. A fault that strikes only inputs and weights which no other machine has used, or only between two probes, leaves every repeated computation as it was. So it looks like a sound machine whose microbatch has that gradient. Dropout is such a case, as no other machine has its draws.
3. **A bend as small as rounding.** A machine that rounds as B does must count. One that rounds as A does, and whose fault turns its gradients into B's, sends the same bytes. This justifies some margin, and not today's, which is 3 to 17 times the worst rounding seen, so that no honest trainer is stopped.
4. **A script's own data-parallel loop.** The wrapper is handed gradients, and never the function that makes them. Its samples may be private. In one history a volunteer's backward pass halves the gradient of (*w x* - *y*)²/2, for two samples with *x* = 1 and *y* = 0. In the other it is sound, and the second sample has *x* = 0 and a label that makes up the loss at that step. Gradient, loss and weight are the same. Published code rules out the slip, and leaves the hardware.
