# Corrections: a second result for a third of the bytes

**The problem.** In `five-gigabytes-64` the 29 slowest members upload until the round ends. When one dies, every chunk of the result changes, and
everybody downloads it again. That needs 63 s of the owners' uplinks, and took 105 s [on real machines](77-judging-targets.md#the-same-with-churn-a-miss).
Its acknowledgements also cost the slowest uplinks 10 s, so even an early death makes the round longer.

## Playing it at full size

A real run costs 65 machines. So the simulator now tells it, as the story `gigabytes`: the real conductor, members and pacers, on the
scenario's links, with its two faults and 1% churn a minute. The conductor is told of 1.25 billion values. The members
average 512 times fewer, and the links charge each payload 512 times. So no line of the product knows of it. Uplinks carry the
acknowledgements. The judge recomputes every average.

A calm round takes 162 to 164 s there. On real machines the commits came at 170 and 172 s, and the last trainer had its
average 7 to 9 s later. **The story has no processors, disks or TCP**, so it compares designs, and does not show that a real run meets the target.

## The options

| Option | Idea | Why it should work, or not |
| --- | --- | --- |
| Whole | As before. | |
| Start the result late | Results wait until they can only just end with the uploads. | An early death wastes no acknowledgements. A late one costs as much as before. |
| Signs first | A member sends its first bit for every value, and then the others. Once its signs have arrived it counts, dead or alive. | It covers the 19 on 20 Mbit/s. The ten on 10 Mbit/s send nothing but signs, and are exposed to the end. |
| Count the dead where their parts arrived | No second result at all. | A member must have a bit for every value, and a step one membership. Not tried. |
| Send the dead member's parts to all, who subtract them | 1 or 2 bits in place of 4. | The committed bytes would depend on somebody who is not in the receipt. Not tried. |
| **Corrections** | The second result has the first one's rotation and nearly its values, so most codes are the same. Send the difference. | It covers every retry, whoever died, and changes no committed byte. |

Seeds 1 to 7, with the same times of death for each option, and each value standing for 1,024. The runs were stopped after
400 s of wall time, so only the first seven rounds of each seed are counted here. Times are seconds to the commit, in 49 rounds.

| Option | Median | Mean | Over 180 | Over 200 | Worst |
| --- | --- | --- | --- | --- | --- |
| Whole | 171 | 180 | 14 | 8 | 286 |
| Start the result late | 168 | 181 | 12 | 7 | 281 |
| Signs first, at best | 166 | 170 | 6 | 1 | 228 |
| **Corrections** | 168 | 172 | 9 | 1 | 209 |

Signs first was not built as a protocol. Its row is a bound in its favour: results start late, and the simulator puts off the death of anybody
under 100 Mbit/s whose signs would have left, as though that member had sent all its bits and needed no second scale. Even so its worst round is that of a whole second result.
The three rivals are in `7e887ad`, and have been removed.

**Corrections cut the tail, and not the median**, which is that of a round without a late death. They lose in some rounds, in which an owner died.
The planner knows that a second result is cheap, so it often does without mirrors, and the slowest must then send the dead owner's
slice again. That costs up to 22 s. We left it so: with mirrors the owners pass on and store 35 GB more in every round.

## The whole twelve rounds

At `d083ca5`, with each value standing for 1,024, every round committed with the right bytes and every survivor. The scenario wants a median of 180 s and a worst of 240, at the trainers.

| Seed | Deaths | Median to the commit | Worst | Most noise |
| --- | --- | --- | --- | --- |
| 4 | 27 | 176 s | 206 s | **0.081** |
| 11 | 17 | 168 s | 198 s | 0.052 |

Real machines added about 8 s to the commit, and 3 to 9 s after it. So the worst round should now fit, and **the median may well still miss**.

A noise of 0.068 is an error of 0.03. **One round of these 24 had more**, which is an error of about 0.034. No heavy member was recoded in it, so one seems to have been
given too few bits from the start. We traced another such round, of 0.069, in seed 6 at `6c762e0`. A heavy newcomer on fibre began at 1 bit, since its uplink was unproven, and had sent most of
that within a second. It was then made finer only for the last 30%. With 160 s to spare it could have sent everything again, but a refinement never voids a part that has left. That is the next thing to try.

In real processes, `target-64 --churn 22 --rounds 12` committed all its rounds through 43 faults. The last six took 9.7 to 15.2 s, on a machine on which calm ones take 9 to 10.
The judge was stopped before it had ended, so that run shows nothing of their bytes. A copy with 17 peers and 60% churn a minute was judged, at `774be6f`. Its 8 rounds had 16 retries
between them, took 8.4 to 12.9 s, and were right to the bit. Their errors were 0.023 to 0.052: fewer members cancel less noise, and many were newcomers.

## The correction

A block's levels are put in Gray code, so that a step of one level flips one bit. For each plane, the gaps between the flipped bits then
go into a Rice code. It needs no table, so it also works on the simulator's chunks of one block, where its heads make it look about a tenth of a chunk larger than it is.

| Who comes or goes | Squared distance | Size in 4 bits | In 6 | In 8 |
| --- | --- | --- | --- | --- |
| A peer on 10 Mbit/s | 0.0004 | 0.11 | 0.20 | 0.37 |
| One on 20 Mbit/s | 0.005 | 0.28 | 0.46 | 0.59 |
| One of 64 equal and independent peers | 0.016 | 0.41 | 0.57 | 0.68 |
| One of 16 | 0.06 | 0.60 | 0.72 | 0.79 |

That is about a fifth above the entropy. An owner makes each correction once and keeps it among its parts. To apply one takes
2.7 ns a value at the second row's distance, or 3.3 s for 5 GB. The owners must still reduce everything again, about 13 s of a core for the largest, and
every peer decodes again. On real machines that, and not the links, may now set the time.

A sender cannot know what arrived, nor what a dead owner had sent. So receivers list their drafts, by tag. A correction carries the checksum of the chunk that it must give.
If it gives another, the chunk is struck from the draft and sent whole. So no fault in all this can change a result.

## Bits against the risk

The forecast now takes a second result to be as large as its corrections. The result gives up bits until the round's end and the delay to
expect from deaths fit 95% of the target together, or 4 bits would be no quicker. In a stage of 16 whose result has 7 bits, that takes a bit
away only when most peers would die within a minute. So at any usual churn the links set the bits, and not the risk.

## A dip is not a fall

The story showed a fault that short rounds hide. After 75 s, a 400 Mbit/s uplink was taken for 12 during half a second. Its member was
recoded to 1 bit from a ninth of its vector on, which voided parts that had arrived. A link now counts as fallen, for the bits, only after
a sixteenth of the time left. That is 10 s early in this round, and a third of a second in one of 5 s.

## Wrong guesses

- **That the two groups mattered.** A replacement makes 65 seats until the dead one's is given up, and the stage then stays in two groups.
  Such rounds take 163 to 165 s here, which is no longer than with one.
- **That the second result needed to be avoided.** The design and the first model both looked for ways to keep a dead member in. It was cheaper to ask what the second result has that the first had not.
