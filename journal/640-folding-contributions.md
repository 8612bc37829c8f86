# Several contributions from a peer: fold them

## The problem

[The new step](530-the-new-step.md) repairs a late death with a second contribution from a worker that has handed in already, and takes a fenced worker's contribution out again.
A round knew one hand-in for each seat, and a seat was a machine: a link for the pacer, a disk for the commit, a vote, a record of the guard, a rotation for the coder.

## The options

| | Bytes for a repair | What must change | Built |
| --- | --- | --- | --- |
| A seat for each contribution, as [533](533-wiring-the-step-in.md) planned | What is left of the first vector, and one more | Frames, flows, forecasts, codings, tags, the guard, and all that counts members as machines | No |
| The trainer keeps its sum, and hands the larger one in | One vector | Every client, and a sum stays on the GPU until the commit | No |
| **The peer folds the new vector into its last, and that hand-in replaces it** | One vector | One operation of the round | Yes |

A dense vector has the same size whatever it sums, so folding never sends more, and a repair in mid-upload sends less. An ID is still once in a receipt, so old receipts and their readers are as they were.
The fold is a reader over the trainer's files, and needs no memory or disk. It is inspected as any input is, so its name, norm and bounds mean what they did.

It has two prices:

- **The first contribution is exposed again** while the fold uploads, as owners drop its parts. If the repairer dies then, both are computed again. That is an ordinary repair.
- **A restarted peer cannot fold**, since its files are gone. So it gets no cells while a contribution of its earlier life counts.

## The rules

- A seat's hand-in is the newest that its peer reports, if the step could count all that is in it (`Step.Voids`), and the weights add up. A peer cannot go back to an earlier one.
- A hand-in with a voided contribution is replaced by a weight of 0. So is none at all, once the step has all that it needs. Such a member owns slices and keeps the result.
- `commit.Round.Replace` is allowed at any time, and begins a new attempt. The first hand-in leaves at once, and a later one when a schedule names it.
- The clock starts when the stage's contributions are first complete. A replacement is due a deadline after it is made, and by the last call.
- While some are missing and every seat has a hand-in, the schedule tells owners to make no means. A calm step never needs that schedule.

Two first thoughts were wrong:

- **Removing what `Members` does not list.** A new leader's list lacks whatever it has yet to hear, so that would have thrown sound uploads away at each takeover. Only a fence removes.
- **Reporting as delivered only what has arrived.** A trainer that dies after its hand-in would then have cost a repair, though its peer could finish the upload.
  So a fence spares all that the round still hopes for, and the round says so if that is lost after all.

A dead member's hand-in was recorded in the ledger only once the clock ran. Most of a pipeline's uploads end before that, so it is now recorded from the first.

## The search

[`commit`'s search](46-the-search.md) has a new event: the step folds a contribution in, or voids one, for any seat at any moment, and each leader follows. All scopes passed at once.

| Scope | States | Transitions |
| --- | --- | --- |
| Fair, one repair (in the suite) | 2,427 | 46,038 |
| Fair, two repairs, with news that piles up | 83,754 | 2.9M |
| Fair, a bound on the noise, two repairs or refinements | 37,211 | 0.9M |
| Fair, one fault or takeover, one repair | 700,088 | 15M |
| The same with mirrors | 5,600,278 | 125M |
| Hostile, two repairs or proposals | 386,607 | 14M |
| Hostile, one fault, one repair or proposal | 1,155,503 | 52M |

It finds four planted bugs: a replacement that keeps its attempt, restarts the clock, has no time of its own, or is refused after the close.
The conductor's choice of hand-in is outside it. The simulator and `contributions_test.go` check that.

## What is left

With `--noise`, a member that dies just before its leader does may take the error of its parts with it. It is then dropped, as in a plain stage, and its cells are computed again.
