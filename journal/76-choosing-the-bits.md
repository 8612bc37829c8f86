# Choosing the bits

**The problem.** The organiser names a time. Somebody must turn the estimates into bits for each member and for the result, before the round
and again when a link falls or a peer dies. Each bit cuts a vector's noise to a quarter, so nearly all the noise is that of the few slowest members.

## Not as many as fit

| Option | What it does on the links of `five-gigabytes-64` |
| --- | --- |
| Each sends all that its uplink allows | A 400 Mbit/s peer sends 32 bits, and is unsafe until the round ends. Owners receive nearly three times the bytes, for 2% less noise. |
| A search through the forecast, a bit at a time | Hundreds of plans for each step. |
| **One threshold of noise for all** | Each takes the fewest bits that put its noise under the threshold, or else all that its link allows. |

The threshold starts where the members that could be finer add a twentieth to the noise that nobody can avoid. If the planner's forecast misses
the target, it is multiplied by four, which is one bit. One plan is the rule, and about ten the most. When the links allow no loss for anybody, the unavoidable
noise is 0, and so nothing is lost. For `five-gigabytes-64` it gives 1, 2.2, 4, 4, 6 and 6 bits to the six kinds of peer, and 4 to the result.

That the result gets only 4 surprised us. The cause is the acknowledgements: each bit of the result costs a 10 Mbit/s uplink 2.3 s,
and at one bit of its own that uplink already needs 151 s of the 162 at which we aim.

## Deaths

[Journal 91](91-corrections.md) replaces this section's choice, and [92](92-guesses-and-joiners.md) what this page says of guesses.

A member that dies before its parts have arrived costs everybody a second result. The plan was to weigh the result's bits against that
risk in advance. But the second result need not have the first one's bits. So each attempt takes what the time left allows, and the first is a bet that may be fine.

A flow model of `five-gigabytes-64`, with scales, frames and acknowledgements, 1% churn a minute, no deaths of owners and 20,000 rounds each:

| The result's bits | Median | p95 | p99.9 | Rounds over 180 s |
| --- | --- | --- | --- | --- |
| 8 | 170 s | 263 | 279 | 42% |
| 6 | 166 | 233 | 248 | 28% |
| 4 | 161 | 205 | 217 | 16% |
| **8, and the second anew** | 170 | 211 | 227 | 18% |
| **6, and the second anew** | 166 | 208 | 222 | 17% |
| 4, with signs first | 169 | 186 | 217 | 6% |

The real rounds with deaths were much slower than this model: see [below](#what-the-first-real-runs-showed). In it, choosing anew has nearly the tail of 4 bits, and the precision of 8 in the rounds without a late death. It needs no estimate of the churn.

**Signs first was modelled, and not built.** A member whose signs have arrived could count although it dies. That cuts p95 by 19 s, but not the
worst round: the slowest members send nothing but signs, and are exposed to the end either way. It costs the median 8 s, or the same in bits, for a second scale in each block.
And each part would be two, with a result that cannot start before the second.

## What the first real runs showed

Journal 77 has the runs at full size. These are the changes that they led to.

**`target-64` overran its forecast by 1.1 to 1.5 s**, on one machine of 32 cores that were 70% busy: 64 peers inspect 200 MB each at the same moment.
The owners were suspected, so we tried a bit less for every member that could spare one. Waits of the calm rounds from the second on, three runs each, alternately:

| | First run | Second | Third | Error |
| --- | --- | --- | --- | --- |
| As it is | 10.1 to 17.1 s (its host was starved) | 9.3 to 9.6 | 9.1 | 0.010 to 0.018 |
| A bit less | 9.3 to 10.0 | 9.3 to 9.7 | 8.8 to 9.6 | 0.018 to 0.019 |

That gained nothing, and was not kept. It was one factor of four in the threshold. Instead, uploads now leave room for an overrun like the last round's, down to
the time that the slowest member needs anyway.

**A second result took 105 s, where the forecast says 58 to 63.** Our best guess is the owner's loop, which made one write for each chunk that it reduced.
A chunk of 64 quantized parts takes milliseconds, and its result is 63 frames. So an owner with a whole slice to do again sent little until that was done.
The log fits that: 28 s after one retry, 69 s were left where 48 should have been.
Sending now goes first after a long reduction. One small trial on a machine that was 95% busy showed no difference (13.5 and 12.0 s before, 11.9 and 13.7 after),
and the run at full size could not be repeated. So this is not known to be the cause.

**Steps waited for a joiner**, for 21 and 15 s, since without a target some step must. Now none does while the joiner gains by itself, and its results take at most a third
of a step. Once it lacks only the last, it is expected, and pays for its lateness in bits. That was still a round of 19 s, in which it began
at 4 bits on a guess. So a joiner with an unproven uplink now begins at 1 bit, and is refined if its link proves faster.

## Wrong guesses

- **That an estimate is good enough to spend bits on.** Before the first round a link is a guess, and the simulator's are 40 times slower than that guess.
  Everybody sent without loss, the few frames never filled a link, nothing was made coarser, and all were dropped at the deadline: about 1 seed in 100.
  Two things changed. To lose nothing now needs proven rates, since it costs four times the bytes of 8 bits for no gain that training could see.
  And a member that has used up the target is priced at the rate at which its parts have come, whatever the estimator says.
  To plan all bits on proven rates would be worse: a newcomer on fibre would send signs, and one such member adds half as much noise again.
  A guess that was too low is mended in the same way as one that was too high, from the turn that the member has reached.
- **That catching up needed no change.** It took every result for the coarsest, and so had a joiner replay results of 32 bits when a newer state
  was far less. And it took a hand-in to be as large as a result, which shuts out a joiner whose uplink has room for 1 bit. Also, steps may come
  much faster than the target, so the room for a joiner is now measured against the last step.
- **That a new leader could judge the uploads at once.** To it all parts seem unsent, until their senders and owners have reported. It now waits for them.
