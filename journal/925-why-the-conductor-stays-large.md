# Why the conductor stays large

**Problem.** The conductor, the dealer and the step were to have under 1,800 branches together: each `if`, loop, case, `&&` and `||`.
The guess was that [the new step](533-wiring-the-step-in.md) had left dead rules beside it. It had not, and **the aim is missed by 1,192**.

| Branches | `009f696a` | `3076dd0d` | `6cf2f2e1` |
| --- | --- | --- | --- |
| `conductor` | 2,221 | 2,574 | 2,517 |
| `dealer`, or `step` | 366 | 295 | 295 |
| Those two | 2,587 | 2,869 | 2,812 |
| With `crew`, which has some of the dealer's work | 2,661 | 3,049 | 2,992 |
| All of `internal` | 21,357 | 24,282 | 24,295 |
| The same without the lab | 16,324 | 18,685 | 18,698 |

The last column has other work too. No branch was moved to another package. About ten of the 57 went by using the package's own `those` and `each` in place of a loop.

## Looking for what could go

**Dead code.** `deadcode` finds five product functions, which only tests call. A search for fields that are only written found two.

**Conditions that never matter.** A rewritten conductor could weaken any of its conditions in 4,219 ways: an `if` or a case as always or never, or without one operand.
It noted whenever a weakening would have changed an answer. Over 5,481 seeds of 40 kinds of story, the conductor's tests and half of the simulator's, **all but 313 would have**.
Those were read while they were still 438. Most are checks on a hostile report, the words of an error, or paths that only real processes take. About a dozen followed from other conditions, and are gone.

**Rules that gain nothing.** 49 heuristics were turned off, one at a time.

| | Heuristics |
| --- | --- |
| One of the conductor's own tests fails | 30 |
| Two tests of the simulator fail, with all three off | 3: `awaitsWeight`, `isDoneWithout`, and an abort for a plan that waits |
| Not tried further, as they keep the third promise | 2: `straggles`, `dropTheDoomed` |
| Swept | 14, with about 80 branches |

| 4,143 seeds | Failed | Commits | After a retry | Aborts | Drops in storms |
| --- | --- | --- | --- | --- | --- |
| As it was | 5 | 60,087 | 5,213 | 1,809 | 1,903 |
| Without all 14 | 6 | 60,093 | 5,225 | 1,813 | 1,932 |

So the sweeps can hardly tell. But that says as much about the simulator as about the rules. `blameUploads` looked like a twin of `blameIntakes`.
In a stage of two it is the only rule that relieves an owner which takes no parts, and without it the honest sender is dropped. A test now shows that.

| Of the 14 | Why it stays |
| --- | --- |
| `flushStale`, `isOverloaded` | They are about bytes in real sockets. [The second's test](bugs/an-owners-last-part-waits-behind-its-results.md) now passes without it, so nothing holds it. |
| Both halves of `spareTheUnreached` | They are for [a throttled coordinator](18-what-the-soaks-found.md). No seed reached the second. |
| `withoutDips`, a joiner's one bit, `acquitSenders` | They came from measured runs ([76](76-choosing-the-bits.md), [77](77-judging-targets.md), [381](381-who-is-waited-for.md)). The sixth failure above is in the story of dips. |
| A return for those cut only from outsiders, `isCut`, `dependsOn`, attendants as keepers | By reading, each spares a drop, an abort or a wait in a rare case. |
| `hearDeposits` | It spares a step that waits for an archive up to one tick. |

One went: the admission of a peer that had only announced a late hand-in. Even without all 14 the count would be over 2,900.

**What would reach 1,800.** Only giving features up. The pipeline's part of the conductor is about 310 branches. The rest runs rounds, with guests, attendants, two limits on the coder,
the guard, sketches, stages that lag, resting peers and takeovers. No file has over 101.

## What changed

- 403 assignments and calls left the headers of `if` and `switch`. 134 remain, mostly in `bandwidth`, `ledger`, `observe` and `volunteer`.
- A stage's step is `working`, `recovering` or `decided`, with one function for each change. The tick has six named parts, in a file of its own.
- Three ways to skip a step share one function. Most checks that act have verbs for names. `presumesGone`, `isCatchingUp` and `mayReturn` still note things as they answer.
- What reads or converts an older release's files is mostly in six files named `migrate.go`. One package for all would need each store's private format.
  Tests of a field that an older release left empty stay where the field is used.

`scripts/checks/same-traces` shows no change from any of that. Outside tests and generated code, no two places share six lines of logic: the 24 pairs that look alike are declarations, tallies and the like.

## The sweep

Seeds from 9250000, before and after. The 36 bugs that are planted in the conductor and in the peer's core are all caught.

| 5,481 seeds | Failed | Commits | After a retry | Aborts | Simulated hours |
| --- | --- | --- | --- | --- | --- |
| `3076dd0d` | 10 | 96,195 | 8,602 | 3,634 | 48.0 |
| With these changes alone | 9 | 96,209 | 8,602 | 3,632 | 47.9 |

The tenth was [a run that never began](bugs/a-stage-without-trainers-holds-the-first-step.md). None of the nine is a wrong average or a loss. Only the first was looked into.

| Seed and story | Against |
| --- | --- |
| 9250003 `idling` | Progress. The story idles other peers by chance in each plan, and a plan follows every 0.3 s. |
| 9250171 `averaging --target --large --production` | Progress: a sound peer is dropped. |
| 9250000 `averaging --large`, 9250006 `disks --production`, 9250059 `haste` | No wait past the deadline |
| 9250016 `lies`, 9250048 `states` | A step aborts though it has enough of its stage. |
| 9250368 `averaging --production`, with `--noise` and with `--target` | A takeover costs no bytes. |
