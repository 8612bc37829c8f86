# Two computers bear the weights out

**Problem.** Six proofs on real processes committed steps on wrong weights, four of them in production. Sketches were judged in several places, and each left somebody out.
One was called [a limit that no design can end](623-steps-on-wrong-weights.md). Its argument assumed that a step may commit though only one machine has computed its weights. That was a choice.

## The rule

`warrant.Weigh` is a clause of the warrant, so it is asked when a round has its result, and again just before the receipt is written. It objects unless:

- some state has won, and every gradient in the result is a winner's;
- no worker was cleared for passes on another state, or has since shown one, or is revoked. Repeats count, as their outputs are in other stages' sums;
- in production, the winners are on two computers. The archive's script counts as one.

**Any replica votes.** Its peer reports the trainer's sketch until a hand-in does. The ballot stays open while a stage's verdict waits for other stages. A vote outlives its voter, and with its computer it is in the round's record, so it outlives the leader too.
The archive's vote no longer lapses after 5 s of silence.

**The outvoted are told** by the receipt. If their vote came too late, they find it themselves: a receipt says whether two computers had its sketch.

**A trial** still lets a lone member commit. But where no two agree, it waits until the deadline for a member that is applying the last result.

## The wait

| Option | Verdict |
| --- | --- |
| Only object at the commit | Not kept. A lone member would abort a step at every hard end |
| Begin if a second is likely to vote | Not built. A trainer that freezes in its update would cost a step, and it needs a guess |
| **Hold the hand-ins, and deal no microbatches, until two computers have shown a sketch** | Taken. It needs no timer, and a plan can still hold for the step |

The hold is mostly over before the first hand-in, and a report ends it without waiting for a tick. After 3 s it is a need: `status` shows it, and the planner brings a machine.

With overlap, the next step is open before its state can be shown. If a stage of two then loses one, that step waits, and is aborted once a plan brings another. To commit it on its older base would leave the step after it with nothing to be judged by.

## What it costs

In the simulator, a production pipeline of two stages with 16 microbatches of 100 ms. Each calm figure is the mean of 100 steps. Updates take no time there, so a real stage also waits by as much as its second update is later than its first.

| Volunteers | A calm step, before | After | With overlap, before | After |
| --- | --- | --- | --- | --- |
| 2, and the archive's script | 2.78 s | 2.77 s | 1.30 s | 1.25 s |
| 4 | 1.95 s | 1.95 s | 0.69 s | 0.68 s |
| 6 | 1.65 s | 1.61 s | 0.60 s | 0.58 s |
| 10 | 1.55 s | 1.53 s | 0.58 s | 0.58 s |

One volunteer of the smaller stage then dies as a step ends. These are single runs of the next five steps, beside an archive:

| Volunteers | Before | After | With overlap, before | After |
| --- | --- | --- | --- | --- |
| 4, and the archive's script | 16.0 s | 16.0 s | 11.6 s | 10.7 s |
| 4 | 17.3 s | **Until a volunteer comes** | 10.6 s | **Likewise** |
| 5, so that one can move | 15.2 s | 21.6 s | 11.5 s | 19.3 s, and one abort |
| 6 | 19.1 s | 18.0 s | 11.3 s | 10.3 s |

At real size the move takes as long as the stage's state does to fetch. Nothing more is computed. A report that has no hand-in grows by a sketch, of 1 kB at most.

A production stage now goes no faster than its second computer applies the results. And to revoke a worker of an open step aborts that step.

## What went wrong on the way

- A new leader did not know its inherited voters' computers. It took three that agreed for one, and called a tie against a fourth (`ties` 64). The record now has them.
- I let a report's sketch vote in any round that had begun. One key then had every trainer refused in a run without sketches (`states` 2030). It counts there only beside a vote that came with work.
- A revoked worker's step was aborted before the roll was called, so the receipt did not name it.

## What is left

- Trainers that send no sketches cannot be judged. Such a production run keeps the bound of 384 steps, and `status` says so.
- Two that differ are a tie, and abort a step.
- Steps that a lone member made in a trial stay when the run goes into production. [The replay finds them](623-steps-on-wrong-weights.md).

**Tests.** The simulator's judge follows every pass that has an output, and counts the machines that had each state. Before the rule it failed `ties` 250 in production.
