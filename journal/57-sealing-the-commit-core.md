# Sealing the commit core

## The problem

Package `commit` was meant to refuse whatever would break a promise, and [the search](46-the-search.md) said that it did.
But its fields were public, and the conductor gave it conclusions, not evidence.

- `uploads`, in the conductor, said who was *safe*. So the fact on which the close rests was worked out by policy, and the
  search checked a copy of that function, not the real one.
- `Refuse` dropped anybody, `Retry` reopened a closed round, and `Skip` put the clock back, all without a reason.
- Seven callers of `Extend` and `Excuse` each added time by a rule of their own.

A new planner was about to be written, and owners were to come from other stages. Both needed a core that trusts neither.

## The design

Nothing outside the package can set a state. There are two kinds of call.

| Evidence | The core checks or concludes |
| --- | --- |
| `HandIn` | The first one stands. |
| `Report`: whose parts and copies a peer lacks, and its result | How far each upload has come. Only the word of an owner or a mirror of the announced schedule counts. |
| `Observe`: present, quiet or gone | Who is lost, and which owners can be blamed. |
| `Reject`, `Revoke` | A finding holds after the close, and for good. One about another hand-in than the round's is void. What a revoked owner has reduced is reduced again. |
| `Dispute` | Only a holder of the whole result can ask for another attempt. |
| `Pause`, `ResumeClock` | No time is left out in which the leader reviewed the round. |

| Proposal | It is refused |
| --- | --- |
| `Propose`: an allowance, and whether an owner is relieved or a download lags | Never, but no due time is after the last call. |
| `Drop`, with the forecast arrival | unless that is after the due time, the parts are still wanted, and the membership is open |
| `Admit` | after the due time or the close, after a finding, and for a peer without a seat |

The core itself gives 2 s after a retry, a pause or a takeover. All other time comes through one number for each member.
An owner or a mirror need not be a member. A *guest* has no seat: it reports what it holds, and its disk never counts.

We first meant the planner to assign slices by a call of its own. But then the core would have had two layouts to keep apart,
the planned one and the one that the reports are about. It now learns a layout only when that is announced.

**What is not sealed.** The core cannot check a sketch or a norm, so it takes a finding on trust, and likewise the failure
detector's word. A planner can still starve a round, or move a slice away from the only copy of a dead member's parts.
That costs a member or the round, never a right answer.

## What sealing found

**The close could rest on copies that nobody had been told to make.** When a member died, the conductor marked its parts as
mirrored, and then sent the order. Until that arrived, a mirror's report lacked nothing, because it wanted nothing, and the
dead member passed for safe. The search had not seen that, since its copy of `uploads` knew what the mirror really held.
Turning the flag into evidence showed it: a mirror now says whose parts it copies. The old behaviour is a planted bug.

## The search

It now gives the real core the same reports as the conductor does. It has one or two slices, each perhaps with a mirror, and a guest
that owns or mirrors. Revocation and an invalid hand-in are faults. The leader is paused before every jump in time, and after
every review it tries to put the clock back.

| World | Slices | Faults | States |
| --- | --- | --- | --- |
| fair | two, whose owners mirror each other | 1, or a finding | 9.7 million |
| fair | two, of which a guest owns one and mirrors the other | 1, or a finding | 9.8 million |
| fair | one, which a guest owns or mirrors | 1, or a finding | 0.9 million |
| fair | one, with a mirror | 2 | 53 million |
| hostile, one proposal | two | 0 | 0.1 million |
| hostile, one proposal | one, which a guest owns | 1, or a finding | 0.9 million |
| all 17 scopes | | | 98 million |

That is 2.2 billion transitions, and 20 minutes on 8 cores of a busy machine.

No scope breaks a promise. All 39 planted bugs are found, 17 of them new.

**Not explored:** two slices, a guest or a finding together with a second fault; linked groups; an allowance that shrinks; a
member that holds only part of the result, which is no safer than holding none.

- Our first hostile world grew forty times. The core's 2 s after each retry made a new due time to tell apart. Its clock now jumps
  from the start to 2 s before the last call. Only the fair worlds, and three of the hostile ones, look at the moment just after the deadline.
- With a deadline of 2 s the search missed a planted hard end of two deadlines, as the core's margin hid it. It uses 2.2 s.
- **A lone member whose memory is bad commits a wrong digest.** With a guest as its owner, the search found that in three moves.
  It was always so for a lone member that reduces by itself. Nothing can contradict it, so the model leaves that fault out.

## What storms cost

The simulator's rules against drops and aborts skip storms, which are over half of its seeds. `lab sim` now counts, from the true
faults and rates, those that a system could have avoided which learns of every fault, and of its end, after 3 s. It judges nothing.

A peer is *sound* if it handed in early enough for its true rate, and had no worse than a hiccup from 3 s before the round. The sound must also
be able to do the whole round again among themselves, between the deadline and the hard end, less those 3 s. Then a sound peer's drop was
avoidable, and so was an abort if half of the stage was sound. Lost or late messages make everybody unsound, so the counts are lower bounds.
Only the averaging story is counted.

    swarmweave lab sim --story averaging --seed 3000000 --seeds 6000

| Build | Steps in storm seeds | Avoidable drops | Avoidable aborts |
| --- | --- | --- | --- |
| `b454166`, with this count added | 30,965 | 21 of 2,803 | 68 of 903 |
| with the round record and the sealed core | 30,953 | 21 of 2,783 | 68 of 904 |
| with the planner and guests too, on `68db339` | 31,045 | 12 of 2,925 | 74 of 829 |

On `b454166`, 19 of the 21 drops are of a newcomer or a latecomer that nobody expected, though it handed in on time. Of the 68 aborts, **58 are
of one peer with bad memory**: its digest differs in 16 attempts, and the core gives up, though a majority agrees. That is not mended.
Nine more say that no peer can aggregate while a sound one could.

The first version of the count looked at a fault only up to the decision. So a peer that was cut off for long passed for one with a hiccup,
if the step was decided early. Reading the cases that it printed showed that.
