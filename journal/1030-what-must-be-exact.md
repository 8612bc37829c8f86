# What must be exact travels exactly

**Problem.** The PyTorch wrappers keep marks of use, a global batch's figures and running statistics in the recipe's extra values, at 2^-60 of their size.
That relied on the coder, which gave a run of zeros a segment of its own. Under two bits a value a chunk has too few segments, so [they came back as dither](bugs/few-bits-spoil-the-extra-values.md).

**The rule.** From level 11 on, a step's schedule and receipt name the extra values as `exact`. A chunk is coded with zeros in their place, and they follow it as float32 values.
They count in no norm, in no measure of the guard, and not in the bound on noise. They must still be finite. [The codings](../docs/coding.md#what-a-receipt-fixes) have every byte.

| Where they travel | Why, or why not |
| --- | --- |
| In more segments | It mends zeros alone. A count of 640 would still come back as about 640. |
| In reports, through the leader | A ResNet-50 has 53,000 statistics. The leader would carry them for every member, and the ledger for every step. |
| In whole chunks that lose nothing | Up to 64 KB of gradient would go along, and a small model would never be coded. |
| In further chunks of the usual size | No file's name would change. But such a chunk must fit the least rate, so at 7 bits eight ninths of it are padding. |
| Behind a sheet of the other values alone | It saves up to 7 bits for each. But a file's size no longer gives its chunks by one subtraction. |
| **Behind a sheet with zeros in their place** | Chosen. The other values get the bits that the zeros spare. |

Chunks of one vector now differ in size. The names of coded results and of an archive's files say where the exact values are, so that a later life cuts them alike.
Forecasts count in chunks, and spread the exact bytes evenly over them. So the owner of the last chunks has more than its share, which matters only if the extra values are many.

## While the run is at level 10

Older peers know no exact values, and a result must be one that all can decode.

| Option | Why, or why not |
| --- | --- |
| Go on as before | The wrong values stay until nine in ten have upgraded. |
| One stop | Most runs need none. |
| Lose nothing at all | Built first (`89c5c55c`), as it alone is exact. But it takes up to 32 times the bytes. A tester's run at 2.6 bits, on lines of 3 Mbit/s with a deadline of 20 s, committed nothing once its coordinator was upgraded. |
| Lose nothing in the last chunks | A member's ranges could do that, but a result has one rate. |
| **At least 4 bits, for members and the result** | Chosen. A chunk then has 513 segments, and its marks take 256 at most. That run's rounds took 4.3 s in place of 3.5. |

At 4 bits, zeros stay zeros and the wrappers' figures are right to about 0.2%, as they were meant to be in 0.3.0. All four cases of the bug come out right with old volunteers and a new coordinator.
But nothing is exact yet, and such a receipt names no `exact`: a client's own extra values have a gradient's noise. [A regular pattern of zeros](bugs/extra-values-are-coded-at-level-10.md) can still use the segments up.
A line that cannot send 4 bits by the deadline is dropped, so such a run should upgrade its peers first. A leader of 0.3.0 codes as it always did.

From the real 0.3.0, we upgraded a run at one bit with three volunteers and an archive, the coordinator first. Nine steps were coded as before, 35 had 4 bits, and from step 45 on they had one bit and exact values.
None of 65 aborted, all trainers had the same weights after each, and a newcomer got in.

## The layout

A mark had a block of 128 values, and a figure 32 such blocks, for the coder's sake. At 32 bits that is 109 KB a hand-in for GPT-2's 148 tensors, where one bit made it 3.4 KB. A new run packs them, into 600 bytes.
A stored run keeps its layout and scale, and so pays that. The trainers tell the two apart by the recipe's number of extra values, which in a new run is never a multiple of 128.
At first any first recipe was packed. A tester gave one to a coordinator of 0.3.0, which coded the marks side by side, and an unused layer moved at 3 bits. So the answer to a recipe now has the run's protocol, and only 11 packs.

If the organiser chose the vectors' length, the recipe may come amid a step. The conductor then names the span in its next schedule. If bytes are moving already, its term ends, and the next takes up no round with another span.

## The checks

The simulator's judge (`--extras`), the lab's checker (`work.extra_from`) and the audit (`extras`, `extras-pipeline`) take the span from their own recipe, never from the receipt, and each has its own arithmetic.
The simulator's extra values are 2^50, so any norm that counts them is wrong. Of 100 seeds each, all passed in `averaging` with a target and with a bound, `training`, `rogues` and `guests`.
One of `archive --noise` (12) drops a member that hands in 0.3 s before the deadline and is then given finer bits, as [other seeds do](bugs/seeds-with-overlap-or-noise-fail.md).

`differential --coded` gives each draw a coding, batch norms and a weight that is often unused. The gradient is held to its rates' noise, and in a data-parallel run the extra values to the bit.
All of 64 draws passed, in which members sent at every quarter of a bit from 1 to 6.75.
Outside a pipeline its draws have no NaN, since one in a running statistic has the state loaded again, which drops the batches that a global batch has gathered, and the reference does not follow that.
