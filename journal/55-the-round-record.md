# What must outlive a leader

## The problem

A successor rebuilt the open round from what the peers told it. Three failures came of that.

- **After the close, the leader's death alone changed the result.** A hand-in reached a successor only from its own peer, or
  in a schedule. A member that had died with its parts safe was in neither, so it was dropped. In a training run it would
  have been dropped even with a schedule, as only the old leader had seen its sketch.
- **One liar of 14 aborted a round.** The successor believed a clock that a third of the hellos *so far* bore out. If the rest
  hiccupped, the liar was all of them.
- **Averaging seeds 200874 and 502881 aborted for mere elections.** A peer that had missed a conductor could not say how much
  of the time since had been without a leader, so all of it counted.

[Journal 45](45-judging-the-hard-end.md#chains-of-takeovers) shows five rounds of patches to those rules. The false assumption
was that peers can witness a leader's state.

## The design

The leader writes the state to the ledger while the bytes move. `inheritedClock`, `correctClock`, `leaderless`, `Backdate`,
and the clock in every pace and hello are deleted.

| Fact | Written |
| --- | --- |
| Each open round's elapsed time, and the time that members were granted | twice a second, in one key for all stages |
| The schedule, with all hand-ins, the elected sketch and who agrees with it | when the membership is fixed or a member has died, and if the schedule changes while it is fixed |

- All stages share one transaction, and only one is under way. So etcd gets at most two more writes a second, whatever the
  number of stages, and none while no round is open. A write has at most 32 memberships, and stages take turns.
- The write is conditional on the epoch, and on its own number, so that a repeat cannot overtake a later record.
- When all are safe the core *fixes* the membership: it takes no more proposals. It is *closed* once the record is stored.
  A commit needs neither, so no round waits for a record. The receipt's transaction deletes the membership.
- A successor still takes a newer schedule from the peers, since that saves bytes. Such a schedule is sealed, and the record is its floor.

## How old is the record?

The record says how far the round had come, not how long its leader lived afterwards. The judge counts a gap of under 1 s as led.

| The successor adds to the recorded time | |
| --- | --- |
| 1.5 s for each takeover, taken off the hard end only | The promise holds, but 2 of 10,000 seeds abort for mere elections: they had over 15 of them in a few seconds. |
| **The record's age, if that is under 1.5 s, and otherwise 0.5 s** | Kept. The hard end does not move in a chain of quick takeovers. |

Every coordinator notes on its own clock when a record reaches its copy, so the age needs no agreement on the time of day.
One that has just started knows no age, and takes it for long. A leader may also be lost before its first record. Then the
oldest hand-in's age stands in, under the same rule, so a liar gains 1.5 s at most.

We did not build one key for each stage, with its clock and membership together. At 10,000 peers that is 250 writes and 2 MB a second.

On 20,000 fresh averaging seeds from 2000000, two aborted for mere elections before, and none after.

## Two more ways to lose the clock

- In a pipeline a receipt waits for the other stages'. The recorded clock ran on meanwhile, so a successor could find a
  committed round past its hard end. It now stops at the decision.
- A round may begin while a plan for its step is being stored. The plan opened the step anew, without its clock. If those who had
  handed in were then wiped, the round never ended (archive seeds 702894, 802153 and 900636). It now goes on under the new plan.

## A lost hand-in is still part of its stage

Averaging seed 602125 committed a weight of 64 without 8,224, and training seed 32493 committed 49.8%. We first suspected the
quorum's arithmetic. It was right. In both seeds a peer handed in, restarted, and then had its *next* input refused. That changed
its reason from *silent* to *bad input*, and a bad input is no part of a stage's weight. So its first, sound hand-in vanished
from the count.

The false assumption was that a seat has one hand-in. A step knows only the first, and findings about a later one no longer
touch it. The same mistake could refuse a safe contribution after the close. With that change alone, both seeds pass on `b454166`.

## The tests

Each of these failed first, the first in two runs of three: a schedule may happen to name the hand-in.

| Story | Test |
| --- | --- |
| the leader dies at the close | `TestAfterTheCloseALeadersDeathChangesNothing`, with real daemons |
| the liar | `TestOneLiarCannotEndARoundWhileTheRestHiccupDuringAFailover`. It lied in its hello's clock, and now has only its hand-in's age to lie about. |
| the quorum | `TestALostHandInStaysPartOfItsStageWhateverItsPeerOffersNext` |

The simulator's judge now holds each successor's schedule against the record. The search no longer excuses a closed round
that loses a hand-in which only its leader knew.
