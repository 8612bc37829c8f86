# An exhaustive search of the commit core

## The problem

The simulator samples. It never found the round without an end that `attrition-80` showed in every run.
The commit core is now 500 lines with no I/O, so on a small round every order of events can be tried.

`TestSearch` in `internal/allreduce/commit` does that, breadth first. It drives the real `commit.Round` as the conductor's
tick does. `scripts/checks/search` runs it in full, and `scripts/checks/search --plant` runs it once with each planted bug.

This page describes the first search. [It has since grown](57-sealing-the-commit-core.md#the-search) to two slices, owners without a seat, and findings.

## The world

Four members have one slice, with an owner and perhaps a mirror. A peer holds parts, a result that is named by the attempt
and the hand-ins in it, and a copy on disk. A leader hears reports, ticks, moves the slice, and announces schedules.
A second leader claims the ledger and resumes from the schedule and clock of that moment, while the first goes on.
Time jumps to just after each due time, and to the hard end.

A fault is a silence that may end (a death, a pause, or a cut from the leader), a restart with another hand-in, a stalled
upload or hand-in, a stalled download, a cut from the other peers, a full disk, a wrong digest, or a lost leader.

No search can promise a commit if time may pass at will, so there are two kinds of world.

- In a **hostile** one time passes whenever it likes. The planner may drop or admit anybody, extend anybody's time,
  move the slice, keep the membership open, and veto a commit.
- In a **fair** one the planner is honest, and time passes only when no sound peer has anything left to do.

| Checked after every move | Hostile | Fair |
| --- | --- | --- |
| A step has one outcome. | yes | yes |
| A commit's tag and digest are of exactly the members and hand-ins that it names, and min(3, members) disks have it. | yes | yes |
| Nobody is waited for or admitted past its due time, and a tick at the hard end decides. | yes | yes |
| The core drops only a member that is late or gone, and whose own hand-in or part is reported missing. | yes | yes |
| No proposal drops a member whose parts have arrived, or changes a closed membership. | yes | yes |
| A member whose own upload was never in trouble is never dropped. | | yes |
| After the close no single failure changes the membership. | | yes |
| The round commits, and before the hard end. | | yes |

## Keeping it small

By a rough count, a world with queues of messages has 10^12 states. These arguments bring it to tens of millions.
They are arguments, and not proofs.

- **Bytes move when a report tells of them.** One move has a peer follow the latest schedule, make any progress, and be
  heard. Whatever that needs of other peers happens unheard, so reports overtake each other. A delayed report is a later
  move. A lost one, or one under an old schedule, which the conductor ignores, is no move. The peers always hold the
  least that the reports allow, which is the worst case for a commit.
- **A fault forbids nothing. It only ends a duty.** A dead peer's bytes may still arrive, but time does not wait for them.
  So a death is a pause that does not end, and a silence begins when the leader notices it.
- **A hostile world owes nothing**, so it needs no stalled upload, no mirror and no old leader. It may claim at any time
  that a mirror has everything, and its peers forget their bytes at each new schedule, since they may get them again at once.
  With a mirror, and without a fault, it had 924,000 states. It now has 78,000.
- **Names and attempt numbers do not matter.** The key sorts the peers, and says only whether a result is of this attempt.
- **A state is kept as a 64-bit hash and the move that led to it.** Replaying the moves costs less than a kilobyte for each
  world would. The chance that any two of 50 million hashes collide is under one in 10,000.

## The figures

No scope breaks a promise. The counts vary a little from run to run, since ties in the sorting fall either way.

| World | Faults | Proposals followed | Ticks | States | Transitions |
| --- | --- | --- | --- | --- | --- |
| fair | 1 | | after each event | 68,000 | 1.0 million |
| fair | 1 | | at any time | 1.3 million | 32 million |
| fair | 2 | | after each event | 5.8 million | 93 million |
| fair, with mirrors | 1 | | after each event | 487,000 | 7.5 million |
| fair, with mirrors | 2 | | after each event | 43.0 million | 702 million |
| hostile | 0 | any number | after each event | 78,000 | 2.6 million |
| hostile | 1 | 0 | at any time | 1.2 million | 110 million |
| hostile | 1 | any number | after each event | 3.6 million | 150 million |
| hostile | 2 | 1 | after each event | 6.1 million | 257 million |

That is 62 million states and 1.36 billion transitions. They took 67 minutes of processor time on a loaded machine, and
5.3 GB, so 8 cores should need about 9 minutes.

The first row and two smaller scopes run with the ordinary tests, in 4 s of processor time, or a minute of it under the race
detector. In a hostile world every proposal is tried and checked in every state, even where the search follows no more.

**Not explored:** more than one slice, and so partial results and `Conflict`; linked groups; weights; mirrors that copy
everybody's parts; `Refuse`, `Retry` and `Skip`; a third leader; a successor whose clock is older than its schedule; two
faults together with ticks at any time, or with several hostile proposals. A fair transfer takes no time, so nothing
here says that the deadlines are long enough. The ledger, the peers and the planner are models: only the core is real.
A model's ledger that fences says nothing of etcd's. The simulator and the audit check those.

## What it found

Two flaws in the core. In each, one failure changed a closed membership. Both are mended, and each has a transcript.

1. **The membership closed before the leader knew every hand-in.** Parts and results can outrun that news. Two holders
   closed the round, the unheard member died, and it was dropped as lost. The trace has three moves. Now the close waits
   for every hand-in.
2. **A successor took unheard holders for none.** The owner was dead, and C and D held the result. After a takeover the new
   owner reported first, lacking the dead one's part, and the core dropped it. The trace has nine moves, and needs both
   faults. Now each member of a closed round may be a holder until it reports or is gone.

It also showed four limits of the promises. The checks allow them by name.

- **A stage that needs every disk drops a member that cannot keep the result**, even after the close, and even if only its
  download is in trouble. That takes three members and one failure, or four and two. The other ways out are a commit on
  fewer disks, or an abort.
- **A hand-in outlives a leader only if a schedule names it.** A member that dies with its parts safe is dropped by a
  successor, if no schedule has gone out since its hand-in. So its death counts as a failure even after the close. The conductor
  could mend that with one more schedule for each such death.
- **Reports do not say of which hand-in the parts are.** After a restart the close may rest on the owner's parts of one and
  the mirror's of another. The tags keep that out of a commit, but the member may be dropped after all.
- **After the last call nobody has time to send again**, so the loss of an owner without a mirror then makes every member late.
  Two faults in a fair world never get there. A hostile clock does.

## Planted bugs

`planted_test.go` has 21 in the core, and one in the model's ledger. Among them are two disks for three, tags or digests
that are not compared, a hard end that waits for a veto, extensions without a limit, a close on one holder, and the two
flaws above. Each must be reported as the right broken promise, with a shortest trace. All 22 are, in a minute
and a half, and 19 already in the scopes of the ordinary tests. This is the close on one holder:

    broken promise: a single failure changed a closed membership. At first A owns, and nobody mirrors.
     1. A gets D's part; A reports
     2. B reports
     3. A gets B's part; A gets C's part; A reduces; C gets the result from A; C reports
     4. D reports; the core closes the membership
     5. FAULT: C falls silent; the leader finds C gone; the core drops C (lost); the leader announces attempt 2: ...

## Wrong guesses

- We expected the hostile planner to find the flaws. It found none: the core's guards on proposals held from the start.
  Both flaws were in the fair world, in what a leader concludes from reports that it has not yet had.
- We hoped to leave the proposals unbounded, since a budget is one more thing in the state. But one fault and two
  proposals already gave a million states, against 35,000 with none.
- Three early failures were the model's: a restarted owner added a hand-in that the schedule had ruled out, peers asked
  a stalled owner for a result that others held, and a peer with a wrong digest served nobody. Each looked like a round
  without an end, and the trace showed in a few lines that it was not.
- The first check for a livelock bounded the attempt's number, which then had to be in the key. Checking that each retry
  has a cause needs no state.
