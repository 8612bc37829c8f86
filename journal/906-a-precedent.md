# A precedent

## The problem

[The jury](741-a-known-answer.md) was in the leader's memory, and its only voter was always right. So [a bent joiner worked if a new leader heard it first](bugs/a-new-leaders-first-voter-works.md). The same cause had three more ways:

- The sound trainers were paused or cut off for a minute, so their votes lapsed.
- The sound one of two restarted, and so became the younger.
- A trainer that reached no leader went on to work, with an answer that nobody had heard.

## The options

| | |
| --- | --- |
| Let a new leader's first voters wait some seconds | No. A timer would let the work count, and all would wait after a restart |
| Wait for the members of the last receipt | No. Some never answer, as with `check_gradients=False` |
| Store every vote | No. Each joiner would be a write of up to 650 KB |
| **Store one answer for each stage** | Chosen |

## The rule

**A trainer works only with an answer that a leader has agreed to, and a leader agrees only once the ledger has an answer that prevails.** That is the stage's precedent, with its question.

- It is the oldest vote, with its peer's voice, and never lapses. So another answer needs more voices, or that peer's revocation.
- In a leader's first minute no other answer prevails at all, as the rest of the precedent's side may have yet to come. That timer only makes trainers wait.
- When its peer is gone or outvoted, the next trainer that may work takes it over. So there is one write for a stage, and one more for each such change.
- If its peer changes its answer, the precedent loses that voice, and still decides a tie.
- A new edition may compute otherwise, so it inherits only the peer. That one may begin alone, and any other needs a second. A second reader found that each edition had begun anew.

An earlier run has none until a trainer next asks.

## What it costs

If a stage's only trainer was bent and has left, a lone sound one waits for a second, or for `revoke`. [Nothing tells that](741-a-known-answer.md#what-no-probe-can-see) from a sound one that has left a bent one behind.

A trainer that cannot answer at all, as for want of memory, still warns and works. To bench it would shut sound machines out, and it is no more likely to be bent than one whose fault spares the probes.

A trainer whose stage has had no other for a minute may change its answer, as its model may change with the step. That is the README's "only machine".

**Wrong guesses.** That a precedent could keep its voice when its peer changes: one peer then stood on both sides, and a model that changes with the step waited for a third trainer.
That it could then be left out: its peer came to a new leader with a changed answer and its old age, and won the tie.

**A third, found by the suite:** that the precedent's peer would still be there. In a run's life, it was moved to refill the other stage just as an edition began, and the one that remained waited for ever, with no fault anywhere.
So a peer that the plan seats alone in its stage now begins an edition by itself. That is the README's "only machine". It overrules no answer of the same edition.
A second reader named its price: a bent peer that is seated alone sets the new precedent, even if it was outvoted in the last edition, and a single sound newcomer then waits for a third. A lone peer also still waits if an unseated one has answered otherwise.
