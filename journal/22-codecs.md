# Codecs

*These were [replaced by targets](73-the-coder.md#one-design), and are no longer in the product.*

**The problem.** Every contributor uploads its whole vector, so `volunteers-16` cannot go below 40 s without loss, and
we were at 44. Only fewer bytes help. But all members must still get the same bytes, whoever owned which slice.

## Code at the edges

A peer encodes the input as it is handed in, and decodes the result once it is committed. Parts, means, results, digests,
repairs, heirs, fetches and the conductor's arithmetic all work on the coded bytes. A block is 4 or 128 bytes, so a chunk
is still 16,384 bytes and only holds more values. Nothing in the protocol changed, and the simulator passed its first
2,000 seeds with codecs. Not built:

- Keeping 4,096 values to a chunk: four times the frames for a byte, and every constant of the pacer to look at again.
- Coding each chunk as it is sent, which would hide the time. But a hand-in is named by its digest before its first byte
  leaves, and a chunk that is sent again must be the same. So the coded vector is a file.

## The size of a block

Error of one rounding, as a part of the vector's root mean square, on 500,000 made-up values:

| Values to a block | Smaller than float32 by | Normal values | Sizes spread as e^(1.5 N) |
| --- | --- | --- | --- |
| 30 | 3.75 | 0.53% | 1.06% |
| 62 | 3.88 | 0.59% | 1.45% |
| **126** | 3.94 | 0.65% | 1.94% |
| 254 | 3.97 | 0.69% | 2.54% |
| a whole chunk | 4.00 | 0.94% | 8.23% |

There is no sharp optimum. Past 126 a doubling saves under 1% of the time and adds a third to the error. A bfloat16 scale
has float32's range, and a code times a scale is exact, so decoding cannot differ between processors.

## Feedback is not enough

The result is rounded too, or owners would send four times what they receive. Only a chunk's owner knows that error.
Feeding it back there would make the bytes depend on the slicing, and lose it whenever a slice moves. Left alone, it undoes
the members' feedback: a small value beside a large one builds up until a member sends one code, the mean divides that by
16, and the result rounds it to 0 again.

So means are rounded up or down by a threshold that moves with the step and the value's index. That is unbiased, and still a
function of the receipt. Subtracting the dither again after decoding would halve its variance, but zeros would not stay
zeros, and Adam makes full steps of any noise.

Sixteen members, 1,000 steps; each gradient is a fixed signal with sizes spread as above, times (1 + noise × N). *Drift* is
the error of the sum of all steps, which is what the weights see. *Lost* values were 0 in every result.
`go test ./internal/vector -run '^$' -bench Error -benchtime 1x`:

| | One step, noise 0.3 | Drift, no noise | noise 0.3 | noise 3 | Lost, noise 0.3 |
| --- | --- | --- | --- | --- | --- |
| int8, neither | 2.1% | 2.06% | 1.44% | 0.79% | 14.0% |
| int8, feedback | 2.2% | 0.11% | 1.04% | 0.45% | 4.6% |
| int8, dither | 2.7% | 2.06% | 0.85% | 0.43% | 4.9% |
| **int8, both** | 3.1% | 0.009% | 0.065% | 0.089% | 0 |
| bfloat16, no feedback | 0.17% | 0.11% | 0.0057% | 0.0045% | 0 |
| **bfloat16, feedback** | 0.17% | 0.0002% | 0.0047% | 0.0063% | 0 |

Either alone removes under half of the drift of a noisy gradient; together they remove 89 to 96%. The price is a single step
that is half as wrong again. For bfloat16 the feedback buys nothing once there is noise. It stays so that both codecs have
one rule. These gradients are made up: only training shows what a model loses.

The feedback is stored in the codec itself, which is a quarter of the disk. So a value under about 1/60,000 of its block's
largest is lost even so: one of 4,032 was, with no noise.

## When the feedback changes

Only when a receipt counts the hand-in by name. That one rule covers retries, aborts, drops, repeats and unconfirmed
members. A peer that missed its last receipt reads it from the ledger before it encodes again.

It is not kept across a restart. To keep it, it would have to be synced with each commit, and an old disk could still bring
back an error that has been paid. Losing it costs half a code for each value of one contribution, once, which is what the
first row above loses at every step. It also ignores that a member's share of the weight changes between steps.

The judges have their own arithmetic (`internal/lab/reference`), and demand the right feedback, not just any. Five planted
bugs in these rules are caught by seeds 3 to 404. Three seeds in five have a codec; 30,000 passed.

## Time

`swarmweave lab run volunteers-16.yaml --codec C` on one 8-core machine, the codecs in turn, six rounds a run:

| | Median wait, three runs | Worst round | As fast as float32 | `plan` expects |
| --- | --- | --- | --- | --- |
| float32 | 44.22, 44.28, 44.35 s | 44.94 s | | 44.8 s |
| bfloat16 | 23.06, 22.88, 22.91 s | 25.08 s | 1.93 times | 22.9 s |
| int8 | 12.48, 12.40, 12.45 s | 13.70 s | **3.56 times** | 12.1 s |

The gain shrinks as links get faster, since round trips stay, and coding does not overlap the transfer. One run each, with
all peers on the same 8 cores:

| | float32 | bfloat16 | int8 | `plan` expects |
| --- | --- | --- | --- | --- |
| `fast-16` | 3.23 s | 2.36 s | 1.81 s | 2.9, 2.0, 1.4 s |
| 4 peers, 1 GB, 1 Gbit/s | 13.5 s | | 8.6 s | 13.7, 9.6, 6.4 s |
| `owner-dies`, 32 peers | | | 13.9 s | 12.1 s |
| `mixed-64-faults`, an eighth of a core each | | | 6.6 s | 2.5 s, without faults |

`plan` takes the least transfer time, and adds a tenth, half a second, and 2.5 s a GB for coding. The first two were fitted
to float32 runs. The last is the 5 s that the 1 GB run took over its floor with two cores a peer, halved for four: that
has not been measured. A peer's memory in that run was 577 MB, against 582 MB with float32.

| ns a value, one AMD EPYC core | float32 | bfloat16 | int8 |
| --- | --- | --- | --- |
| encode, with feedback | | 6.2 | 6.9 |
| an owner adds a part | 0.6 | 0.9 | 0.7 |
| an owner finishes a mean | 1.3 | 2.2 | 3.0 |
| decode | | 2.0 | 1.7 |

The first int8 used `math.Floor` on float64, and encoded in 30 ns a value on a busy Xeon. Fixed point took 13 there.
The rest of the profile is flat; it would take vector instructions.

The float32 path is no slower: `fast-16` took 3.10, 3.33 and 3.18 s before the change, and 3.14, 3.15 and 2.97 s after.

## Faults

Two int8 soaks of 32 peers with state (`lab soak --codec int8`; 113 rounds and 136 faults in one stage, 55 steps and 58
faults in three) had every average right to the bit. They left a sound peer out of 1 of 113 and 4 of 165 rounds. The second
soak with float32 did so in 1 of 141. All four of the second were peers under a cut. Shorter rounds may give a cut less time
to heal, but so few cases cannot show that.
