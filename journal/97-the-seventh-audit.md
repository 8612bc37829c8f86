# The seventh audit: followers, drafts, and a mend that was worse

Since [the sixth audit](83-the-sixth-audit.md) came previews, drafts and corrections, leads, fewer snapshots of large states, and followers that vote.
Somebody who wrote none of it listed the new claims and tried them. [The table of claims](140-checking-checkpoints.md#earlier-checks) has the outcomes.
It found one wrong answer, which is fixed, and two ways to lose time, which are open. The last build passed its one whole run, its seeds and real power loss.

## Every run

| Build | Seeds | What ran | Outcome |
| --- | --- | --- | --- |
| 6c762e0 | 11 | The new trials, in three runs while they were written | `sound-follower` **gave a wrong state** in both of its runs. Four other runs failed [through the trials' own faults](#the-audits-own-mistakes). |
| 6c762e0 | 34035 | All: 186 trials and 5,071 commits, at a load of 60 to 265 on 32 cores | **3 violations:** one in `idling`, and two in `relays` |
| 6c762e0 | 24 | `slow-deaths` | passed |
| 9a9bfd4 | 11, 4021, 77310 | `sound-follower` | One alarm each, which was the judge's. No wrong state. |
| 9a9bfd4 | 11, 4021 | `follower`, `follower-abreast` | passed |
| 418f67d | 50817 | 15 swarms: 43 trials and 1,760 commits | **1 violation**, in `cuts_cost_the_fewest` |
| 63a3790, 28e2327 | 501 to 512 | `cuts_cost_the_fewest` | passed on both |
| 6c762e0, 28e2327 | 1 | `a_reader_is_slower_than_the_trainer` | Its first form passed on both, and so was blind. It now fails on the first, as it should, and passes on the second. |
| 28e2327 | 34035, 601 to 607 | `slow_uplinks_are_idled` | passed, but 602 went 47 s without a commit |
| 75cfa50 | 34035, 601 to 615 | the same | **7 of 16 failed.** The commit was reverted. |
| **f97342b** | 9453 | All: 188 trials and 4,909 commits, at a load of up to 40 | **passed** |
| f97342b | 24 | `slow-deaths` | passed |
| f97342b | | [Real power loss](#real-power-loss) | passed |

The 24 seeds are 1, 101, 118 and 80233, and 20 fresh ones each time. The last whole run had a much quieter machine than the first.

## A follower that lags

In a stage of two, the only member spoils every update, and a sound trainer follows without handing in. The documents said that its saved states would cause a tie.
They did only if it kept within a step. Otherwise it was given the faulty member's state after 16 steps. [Since 11b3de3](90-the-last-seeds-again.md) it can dissent late.
With seed 11 the tie now comes four steps after the one that it saved. Until then the faulty member's gradients count, as nothing contradicts them.

## A result that was removed under its reader

Since 56c3a9c a peer removed a decoded result as soon as a request named a state that contained it. So when a second thread asked for an old result,
the trainer's next request could remove that file before it was opened. The documents said so, but no such reader could have obeyed them. 0562148 fixed it.
A new trial makes those two requests in that order every time.

## One slow replica, and four that return

All of a stage die but an idled peer on 1.5 Mbit/s, which makes a few steps alone. Then the others return. This went wrong in three ways.

| Seen | Cause | Now |
| --- | --- | --- |
| The plan moved the only replica that was up to date. The pipeline stood for 45 s, and the four did not count within 60 s. | Placement took every holder of an old snapshot for one that could work. | Fixed in bad5145. |
| The four needed 56 s for four results. | Each fetches every result from the one slow holder, and none from another: 13 s, where one copy takes 3.2 s. | **Open.** |
| Five steps in a row aborted, as every weight was 0. | The slow peer is idled again as soon as the others are present, though they cannot work yet. | **Open.** |

I reported the last as a fault, and 75cfa50 let the peer work on. That was worse. In one run it made a result every 2.3 s, faster than it could send one copy, so the others never gained,
and the new steps stayed on one disk. Six of 16 seeds ended with that peer still alone. A seventh took 10.1 s for a step, perhaps for the machine's load.
The aborted steps are what lets the others catch up, so the commit was reverted.

The trial does not always reach this state: that depends on when the plan is next looked at. So a pass does not show that it is gone, and with the two open causes it may fail again.

## A cut, and then an appeal

A peer that was cut from all others held a round for 10.8 s. Its deadline is 6, and with one retry the rule allows 10. The right peer was dropped, and the average was right.
Slices moved at 3.1 s, apparently across cuts that were not known yet, and the peer was dropped at 7.8 s. I do not know why that took so long. Its appeal then took 3 s more.
This is [the old tail](83-the-sixth-audit.md#a-cut-that-is-found-pair-by-pair): in 12 more runs each, the slowest round took 9.8 s on 63a3790 and 7.5 s on 28e2327.
It stays open. To end appeals at the deadline would save the 3 s, but could leave out a sound peer whose link had only slowed.

## Real power loss

As [last time](83-the-sixth-audit.md#real-power-loss), three runs went on side by side on five virtual machines, now of one core each: a plain one, one with states and a target, and a pipeline.

| | f97342b, 7 minutes |
| --- | --- |
| Partitions (with no majority), and pauses | 2 (1), 1 |
| One machine loses power (and returns on an old disk, an empty one) | 3 (1, 1) |
| All lose power (frozen just after a commit) | 2 (1) |
| Commits, and results read | 1,111 and 12,193 |
| Violations | 0 |

No trainer heard of a new outcome while there was no majority. Every restarted peer counted again, and no call for an old result was refused. In the pipeline only two machines
had frozen when the power went. After the partitions, one coordinator's copy of the ledger lagged for over 20 s. The deadline and the hard end were not judged.

## The audit's own mistakes

- `tie-copied` first showed wrong states. Its newcomer's trainer had loaded a state from `catch_up` before the trial swapped in the faulty weights. That makes it a second faulty replica,
  and two of those outvote a sound one. It now loads nothing.
- `prompt-follower` first failed because the audit's follower did not save when a reply of `current` asked it to, and then because the judge did not take a saved state for a vote.
- `follower` first filled its 100 MB disk with 170 results that no vouched state contained. We slowed its member down. Since a lagging follower can dissent, the trial passes
  at its old pace, so it has that again, and the slow form is `follower-abreast`.

Two rules had to follow the promises, and somebody else checked both changes. A step is a tie also if a follower's saved state differed from the lone member's, at that step or an earlier one.
A record that is forged to make them equal is still reported. And in the two trials of a sound follower, the lone member's wrong gradients are excused for 26 steps. Wrong states never are.
