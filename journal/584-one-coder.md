# 584. One coder for a target and for a bound on the noise

**Problem.** `--target` used rotated blocks of whole bits, and `--noise` used rates. A block has one scale, so [a small tensor bore its neighbour's error](bugs/a-block-straddles-two-tensors.md) unless the trainer aligned it.
Each coder was written three times: in the product, the lab and the audit.

**Decision.** A target now chooses rates: from 1 to 7 in sixteenths for a member, and 4, 5, 6 or 7 for the result. Whole bits keep only a plain decoder, for stored results. Their encoder, corrections and assembly are gone, and so are the checkers' copies.
The lab can therefore no longer judge an older build's run with a target. The other option, a new field for the tensors' edges, would have kept both coders, and still trusted the trainer.

A member with room for 2.3 bits used to send some chunks in 3 and the rest in 2. It now sends all at 2.25. The result keeps rungs a whole bit apart, as each try of it takes a plan of the round.

## What it gains

`scenarios/target-64.yaml` with a fifth of its vector and rates, once each, on a machine with a load of 60:

| | Whole bits | Rates |
| --- | --- | --- |
| Error in rounds 2 to 10 | 0.0180 to 0.0205 | 0.0107 to 0.0128 |
| The same by runs of values, so that small ones count alike | 0.116 to 0.170 | 0.0108 to 0.0127 |
| Wait: median, and worst | 8.97 s, 10.71 s | 8.40 s, 10.40 s |
| A busy peer's cores | 0.16 | 0.20 |

Of 512 simulated seeds with a target, in five stories, all passed before and 511 after. In `states` 5800005 a new leader lets a member back in past the deadline, which has nothing to do with its bits.
The `gigabytes` story now has chunks of 1,024 values, as a rate's head would outweigh a single block. Its first seed has a median round of 175 s for the target of 180, and a noise of at most 0.046, against 174 s and 0.055 before.

## What it costs

A rotation makes any values look normal, and a rate does not. The worst of six chunks, by the error over the squared norm:

| Values | 1 whole bit | Rate 1 | 2 | Rate 2.06 | 4 | Rate 4 |
| --- | --- | --- | --- | --- | --- | --- |
| Rows of 1,024, of log-normal sizes | 0.59 | 0.70 | 0.138 | 0.101 | 0.0109 | 0.0063 |
| Rows of 256 | 0.58 | 0.88 | 0.138 | 0.109 | 0.0108 | 0.0066 |
| Rows of 32 | 0.58 | 1.31 | 0.146 | 0.177 | 0.0096 | 0.0125 |
| Runs of 16, half of them zeros | 0.58 | 0.54 | 0.132 | 0.221 | 0.0100 | 0.076 |
| Runs of 8, half of them zeros, in 1,000 values | 0.60 | 3.67 | 0.139 | 0.151 | 0.0105 | 0.0037 |

A whole bit takes 1.125 on the link, and a rate of 1 takes 1.03. So **narrow rows at the lowest rates get about twice the error in norm**, though each row's is now in proportion to its own size. Three things had counted on a fixed error:

- The guard's check of owners allows for the result's noise. Its hardness is now measured under a target too.
- With `--max-norm`, a member's told error is taken off its parts' squares. A bound on the noise limits what a liar can hide there, and a target does not. So it is believed up to 8 times the usual for a vector at the bound.
  At 1 bit, a liar's part can then have 2.9 times the bound's norm, where it could have 1.7. The average's own limit is much as it was.
- A peer that was no member checks a result's norm by itself. It allowed for members at 1 whole bit, and the leader for a rate of 0.75, so liars could have had it give zeros where members got the average. It now allows for the coarsest rate.

The audit's Python is slower at rates. Its trial `drafts-target` takes about 4 minutes of a core to judge, though it now makes only the result's bytes.

## Wrong guesses

- **That rates have no bias at all.** The old coder's test of flat blocks found one: where a chunk's values are all but equal, the step that fits depends on the dithers, and they come out up to 0.03% off. A spike that is coded more finely than float32 is off by its last bit.
  Runs with `--noise` have always had both. To choose the step without the dithers would change the format, and waste bytes. The test now leaves the spikes out, and bounds the flat case.
- **That the simulator would not notice.** Its links were sized by a whole bit, which still had a size, so two stories starved their members until that was changed. Every seed with a target has moved.
