# A peer's processor time for a coded vector

## The problem

A peer was to need 12 s for a round of 5.4 GB under `--noise`, and [took 25 to 34](155-rates.md). **It now takes 25 to 29, so that is still missed.**

## The roofline

The 4 s that "the coder needs" are one encoding and one decoding of rotated blocks. At a rate, an encoding takes 3.6 ns a value and a decoding 1.7, on a busy AMD EPYC.
And one of four peers does more than one of each. It encodes its own vector and a quarter of the result. It decodes the parts that it owns, the result for its norm before the commit, and the result again for its trainer.
That is 1.25 x 3.6 + 3 x 1.7 = 9.6 ns a value, or **13 s for the coder alone**. So nothing outside the coder can reach the bar.

## Where it went

`perf record -g` of `scripts/benchmarks/coders/peer_time.py`, with results decoded in place:

| | Share |
| --- | --- |
| Decoding, three times (rANS: 15) | 25% |
| Encoding (rANS: 8) | 21% |
| TLS and TCP | about 15% |
| Reading the input twice, and writing the output | about 15% |
| Go's scheduler and its monitor thread | 11% |
| Writing the coded result to disk | 8% |
| Checksums | 4% |

## What was tried

No byte of any coding changed. Each gain is a share of two profiles under unequal loads, so it is rough.

| | Before | After |
| --- | --- | --- |
| Search for large numbers only if the frequencies show any, and by `bytes.IndexByte` | 3.2% | under 0.3% |
| Build the decoding table in vectors, and clear only the words that were used | 2.1% | 0.4% |
| Divide and check a mean in vectors | 1.9% | 0.5% |
| The result's sum in vectors | 1.1% | 0.4% |
| Read a chunk of 64 KiB without waking the monitor | part of its 6% | not told apart |

Together, in three runs of each in turn, at a load of 40 to 100 on 32 threads: a median of 29.4 s (27.3 to 31.3) became 27.3 s (24.6 to 28.9). The guess had been a fifth less.

## What is left

- rANS with 32 lanes in place of 4 might save a seventh. It is a new format, and stored results would still need the old decoder.
- The result's norm cannot be had from its frequencies, which all segments share and an owner may forge. Decoding it into the trainer's file as it arrives would destroy the input, which a retry needs.
- Mapping the trainer's file saves a copy, but a trainer that truncates it would then fault the peer. Not tried.

A stage of the real job has an eighth of these bytes: 3.4 s in a step of 12.

## Activations

With [the bound on their error](201-a-bound-on-an-activations-error.md), 2,048 x 2,048 values take 3.9 to 4.2 ns each to code and 1.5 to 1.8 to decode, at a load of 100.
A middle stage at 20 microbatches a second so needs 0.96 of a core, of the four that its peer may borrow. That coder was not made faster.
