# Narrower margins

**Problem.** [The probe's margins](741-a-known-answer.md) were a fifth to a half of a tensor, and the README called that a limit of any design. Some margin is, and that one was a choice.

## Measured

Float32 against bfloat16 on a CPU, by autocast and with 16-bit weights, with six questions for each of 28 cases. The worst distance is in margins, so 1 would stop an honest trainer. No GPU was tried.

| Jolt | The worst, in one try | In the best of three | The median margin: Llama and GPT-2 | Experts |
| --- | --- | --- | --- | --- |
| 1/64, as before | 0.99, and 0.58 from 1,024 tokens | 0.35 | 20 to 31% | 25 to 37% |
| **1/128** | 3.5 | **0.47** | **11 to 16%** | **13 to 29%** |
| 1/256 | 4.1 | 0.57 | 6 to 9% | 8 to 21% |

Hooks that clamp or clip were measured only by autocast at 1/128, where the best of three was at most 0.38.

## The choice

A large microbatch used to have one try. Now all have three, with half the jolt. So the margins are about half as wide, and an honest trainer is further from them than it was.
A Llama's tensor that is an eighth short now shows, and did not before. 1/256 would leave under a factor of two, for GPUs that nobody has measured, and a trainer that fails is stopped.

Three tries are six passes. So a trainer keeps its margins, and a later answer costs three passes where it cost two. It makes new ones before it believes that it differs.

**Not built:** a second answer in float32, whose margins could be far narrower. It would miss the 16-bit kernels, where a machine's fault would be, and would only find scripts that differ. Publishing the code ends those.

## A fault that is random

A second reader gave a Llama fresh noise of 0.3 to 3 times its gradient in every pass, and it passed for sound in 5 tries of 5. The trainer took the noise for its jolt's effect, and two answers were held to the wider margin.
Now rows are also held to twice the narrower. A quarter of them are excused, if their margins are within the widest that both answers have.
That reader's 20 cases are refused, and none of 120 fresh honest ones was.

**Wrong guess:** that all rows could be. With a hook that clamps, one gradient is nothing but rounding, and an honest trainer in 16 bits was 12 such margins from one in float32.
And that any quarter could be excused: noise in the embedding's gradient alone then passed.

## What is a limit, and what a choice

Honest machines were up to 0.47 margins apart. No comparison can refuse a fault that gives [a sound machine's bytes](741-a-known-answer.md#what-no-probe-can-see).
The rest of the margin is a choice: a factor of two for the worst model here, and of six for a Llama, since no trainer knows which kind it has.
