# Who may begin a round

**The problem.** A round's clock runs from its first hand-in. If a step's computing takes longer than the deadline, one key that hands in nothing at once
[had every step aborted](bugs/an-empty-hand-in-aborts-every-step.md). An honest trainer that is out of data does that.

No rule about the clock alone can end this. Until the others hand in, nothing tells computing from a hang, and a hand-in that was taken is promised
its outcome by the hard end. So the step can stay open only if that hand-in is *not taken*.

## The rule

A key loses the right to begin rounds on proof: a step for which it handed in has aborted for lack of weight, without trainers that were there, **and another trainer has then handed in late for one of those aborts**.

- Its seat in the schedule then has a `hold`. Its peer takes no hand-in until that is lifted, and after a deadline answers `unavailable`, which means "ask again". The conductor ignores a peer that does not comply.
- The hold is lifted as soon as anybody else hands in, so the key still counts. It is also lifted if no other trainer is expected, or after 2 deadlines. Each further proof doubles that.
- A weight of 0 makes no step by itself, so nothing is lost by holding it, and it is held for the leader's term. The same key's hand-in with a weight begins a round as before.
- A weight is held only if it has failed to make a step twice in a row, while more trainers were missing than had handed in. That lasts for 4 commits, and four times as many after each further proof.
- A peer may take a hand-in one step ahead, so a hold binds only from the second step whose schedule has it.

A step that has no member left now also stays open until its deadline for trainers that missed the last. Before, a key whose hand-ins were refused used up a step a second.

## What it gains

Aborts among the first 80 steps of four simulated peers, with a deadline of 4 s. One hands in at once (`TestOneKeyThatHandsInAtOnceCostsFewSteps`).

| It hands in | The others compute for 6 s | for 14 s |
| --- | --- | --- |
| a weight of 0 | 3 | 8 |
| a norm that overflows | 10 | 14 |

With holds, but without keeping a step of no members open, the last was 80 of 80.

## What it costs

If the others hang after they have given the proof, a held trainer is told to ask again for up to the length of the hold. That happens in at most two steps, as they are then no longer expected.
Its hand-in is taken after that, and the hard end counts from there. A held key's upload begins one round trip after the first hand-in.

Holds are in the leader's memory. A new leader needs the proof again, which costs as many aborts as at first.

## Options

| Option | Outcome |
| --- | --- |
| A weight of 0 starts no clock | Built earlier. Beside hung trainers the step was undecided after 20 hard ends. |
| Take the hand-in, but start no clock for a key that an abort names | Built earlier, and taken back. An abort alone is no proof, so an honest member beside hung trainers waited past its hard end without an answer. |
| Tell the early member `dropped` at its deadline | Not built. `dropped` says that the step has committed, so every trainer's loop would have to change. |
| Count a late gradient in the next step, as an abort changes no weights | Not built. The aborts would still use up the run's steps, and the sampler goes by the step. |
| Suspend the key | Not built. An honest trainer would need the organiser to get back in. |
| A strike for every abort that a late hand-in follows | Built. Steps in which the hold did not yet bind counted too, so 1.5 deadlines of computing earned a hold of 8. It is now at most 4. |
| Any abort, and any late hand-in, as the proof | Built. A second reader found that ties could then have a sound member held. The simulator's judge now forbids that, and times each hold. |
| Let the hold on a weight of 0 expire, as the others do | Built. 9 and 16 aborts of 80, for 3 and 8. |

## What is left

A key that delivers a real weight at once [commits alone](bugs/a-quick-key-shuts-the-others-out.md). The third promise asks for just that.
