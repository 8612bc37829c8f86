# The lab for the real job

**The problem.** The lab scored a round's wait against the floor of a flat butterfly. That ratio was near 1 while a step of the real job took 48 s,
and its GPUs worked for 3% of it. Nothing showed where the rest went. The lab also had no archive, no activations that a coder could be judged on,
and no volunteer that does wrong on purpose, so neither checkpoints nor the guard had met a judge on real processes at any size.

All figures below are of single runs on a machine of 32 cores that other work kept 80% busy. The emulator was never overloaded, but the peers were short of processor time.

## The choices

| Question | Chosen | Instead of |
| --- | --- | --- |
| A key that the system cannot honour | The run is refused by the key's name, and a flag does without. | Running it as far as possible, which gives a figure under the wrong name. A coder of the lab's own would have been judged in place of the product's. |
| `noise` beside `--target-s` | It stays the limit, so today's system is held to tomorrow's score. | Dropping it with the flag. |
| The barrier | The real job has none. | It makes each step wait for idled peers' downloads, which no training loop does. |
| Noise by microbatches | The gradient is written after the tally, and that time is a phase of its own: 0.01 s for 1 MB. The mean is over all of a stage's seats, so idling does not change the average's noise. | Writing it ahead, from the last step's count, which a death makes wrong. |
| What the archive has | The sealed files on its disk, read from outside. | The coordinator's word, which is the system's own, and is gone while the archive is dead. |
| A link's bytes | Totals from the emulator, and their purpose from receipts and trainers. The rest is `other`. | Counters in the peer, which would split `other` too, but put the measure into what is measured. |
| A lying owner | `peer.Config.WrapParts` lets a caller stand before the store of chunks, and `lab liar` puts the simulator's forgery there. | A proxy with the peer's key, which would have to speak the whole protocol and mend every digest. |

## Where a step goes

`real-job-160-before` is `real-job-160` with a target of 30 s, 0.433 MB of activations and no states. It took 50, 63, 64 and 105 s a step, the last with six deaths. In seconds:

| Step | Filling | Flowing | Draining | Averaging | Fetching | Peers that work | Their time on passes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2.2 | 13.4 | 11.2 | 22.0 | 1.1 | 55% | 5% |
| 2 | 1.5 | 14.1 | 10.0 | 36.6 | 0.8 | 55% | 4% |
| 3 | 1.3 | 14.1 | 10.1 | 35.5 | 2.7 | 54% | 4% |

- Draining takes two fifths of the microbatches' time: 10 s pass after the first stage's last forward pass.
- No kind of link is busy for even half of the run. The best uplinks are 33 to 45% busy, and 17 to 23% of what they carry is `other`.
- The 72 peers on DSL and cable send no gradient, and download 4.3 GB, of which 76% is results that they never use.

## The error by runs is a matter of alignment

In that run `error` was 0.003 to 0.11 in each step's worst stage, but `run_error` 0.04 to 1.16. One vector with a result of 4 bits has 0.009 and 0.143. Without the blocks of 128 values
that straddle two runs, the second figure is 0.009 too: a small run's edge shares its scale with a large neighbour.
The Python package begins each tensor at a multiple of 128 for just this reason, and the lab's runs begin anywhere. They were left so, as aligning them makes the score easier and changes the inputs of every earlier figure.
So `noise: 0.05` needs either a coder that knows where runs end, or that change to the scenario format.

## What it found in the system

| Run | Fault | Now |
| --- | --- | --- |
| `joiners-80` | Joiners worked after 20 s in the median, and after 12 on `6bd6e28e`. Two steps of 11 s took 26 and 28 s, as they waited for one. | [Mended](131-a-peers-side.md#joiners). With another seed: 12.2 s against 12.0 in the median, and 13.7 against 12.2 in the mean, of 17 joiners. |
| `bad-volunteers-48` | A gradient times -10 counted in full for 15 steps, and its peer was out only after 32. Most of its stage had 3 or 4 microbatches and it had 24, so it was only 4 times the usual size. | A heavy member is also held against those nearest in weight. It is out after 3 steps. |
| `bad-volunteers-16` | A step aborted and blamed an honest peer, beside one whose activations were being refused. | Refused microbatches no longer count as a split. |

`bad-volunteers-48` was run without overlap, with a target of 4 s and uncoded activations. Scale, weight, owner and activations were each out in their third step.
**But that run failed: false means were committed in stage 0, in steps 24 and 26.** The liar sat in stage 2, where it was caught each time. In stage 0 it was a guest, with 7% of
the vector, which it did not have in the first slices. Those lossless rounds committed in their first attempt. Members did not check chunks that had changed hands, [and now do](bugs/moved-chunks-are-not-checked.md).
With a tenth of its vectors and states, an eighth of its activations and compute, and no loss, 118 steps put out the same four after 3 bad steps each, the flipped sign after 66, and nobody else.
The archive lacked 1 step as each ended, 13 after a minute's death, and 1 again a step later.

In that second pair of `joiners-80`, the steps after checkpoints waited 10.4 to 12.7 s, and the median of all was 11.1 (10.9 on `6bd6e28e`).
But round 1, which had a death, aborted after 8 and 9 attempts in both versions. The machine's load was near 250 then, and the cause was not traced.

## Wrong guesses

- A step's end was first the last moment at which any worker of the next step held its result. A peer that changes stage replays that result much later, which gave one step 29 s and the next four almost none. Only a result that is held before the peer's first pass counts.
- Any plan that gave a joiner work made it count, so four seemed never to work. Those plans were for a step after the last.
- The lab's trainer skipped a save while another ran, ignored `save` beside `current`, and never said that it had finished. All runs passed, but none tried the way to a last checkpoint. It now follows the whole loop.

**Not done.** Overlap's checks wait for overlap. The archive runs no script here. `real-job-160` has not been run with its states, which need 125 GB.
