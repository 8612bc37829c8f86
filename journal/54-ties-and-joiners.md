# A tie that recurs, and a joiner that cannot get in

## A tie

Of two replicas, a faulty one in the first seat won. The sound one took 21 corrupt updates, and was told to check its hardware.
[Journal 42](42-drift.md) had said that "a stage must have one model", and so broke a second tie by seat. That assumption was false: a
stage may wait. Reading the election with that in mind showed three more ways to the wrong model:

- A replica that had been refused in the step before lost a tie, though it had just reloaded and was the likelier to be right.
- After a tie, whoever reloaded first handed in alone, and a lone replica is believed.
- A third replica could vote with a copy of one side's state, which it had brought along or had been given as a last resort.

**Now a tie is a fact in the ledger.** Each receipt lists its parties until a state is elected. While it stands, a camp needs two votes.
One is enough only if the organiser has revoked every other party. The rules about suspects and the first seat are gone. A peer hands in
only a state that began with an agreed one which it gave its trainer itself.

| Choice | What we took | What lost |
| --- | --- | --- |
| When a tied step aborts | At its deadline. A third voter may come meanwhile. | At once: a reload takes only a moment in a small run, so `while steps < N` would end within seconds, having trained nothing. |
| The organiser's word | `swarmweave revoke`, which is already in the ledger and survives a failover. | A command that names the sound replica. For one tie only, it is useless, as a faulty replica ties again after the next update. For good, it lets a later mishap of the trusted one beat a sound newcomer. Neither was built. |
| A newcomer that finds both parties gone | It waits too. | Believing it as any lone replica (`3475a66`). In `archive` 1202615 it had skipped a step of its replay. |

The parties must replay from before the tie however long it lasts, so the ledger does not prune a tied stage's receipts by count.

The simulator has a new story, `ties`, in which one of two replicas gets every update wrong. Its judge no longer excuses a witness that had been
refused, and remembers those that a tie has refused. It found two holes in the first version:

1. **A new conductor that had heard one side elected it** (`ties` 517), though the schedule showed that both had been refused.
   Those that a step has refused now count as parties.
2. **A plan had moved one party to another stage**, and the other waited for ever: 2 of 400 `archive` seeds. Asking the planner not to move
   them was not enough, since the plan is often stored before the tie. Now the planner starts from a plan in which the parties are back, and in which
   the next newcomer is in that stage too.

Some ties only a person can end, so the simulator's organiser does what `status` says. It revokes a party that is faulty, gone or cannot recompute,
and finds a volunteer if a party cannot be spared where it now is. Two honest replicas can also tie for good: if one rounds differently, and
nothing has been vouched for in 40 steps, its replay ends past the tolerance each time (`ties` 810061).

## One rule for a replica's own word

The census had five rules for when a lone replica may vouch for its own snapshot, each from one seed, and all guessing how many replicas
the stage has. `archive` 810751 loaded wrong weights in spite of four of them. Now there is one: **the last step committed with one seat, and the holder is
the stage's only peer.** A parting peer's word for the last step is [a matter of its own](53-the-last-step.md).

We first blamed that rule for 9 runs in 3,000 whose last state never reached the archive. The cause was another change in the same commit. A refuted trainer may have
applied one more step than it has said (`training` 111246), and we had distrusted that step always, so also when it was computed anew and rightly.
The holder now notes which step it has really given out.

The last resort stays, and with it most of the rest. Deleting it would make a stage wait for an organiser whenever one peer has the only way on.
That is a change of promise, and not a simplification. So `internal/checkpoint` did not shrink: this work adds about 60 lines to it.
[Journal 71](71-the-last-seeds.md#no-last-resort) later made that change.

## A joiner that cannot get in

With a deadline of 8 s, rounds of 4.1 s and a state of 12 s, a joiner counted in 0 steps of 165, and the others waited out nine deadlines.

Only members get a result while it is made. So however long the steps wait, a joiner comes no nearer than one result, and must
fetch that and upload its own within one deadline: 4 s and 4 s. The rule knew that, but gave each link a quarter more than it had
measured, took an uplink that it had never measured for infinite, and always waited for a peer that lacked only one result.

We ran 42 cases in the simulator, each for 60 steps with a deadline of 8 s and a state of three vectors. Two founders move a vector in 0.3, 2 or 4 s.
The joiner downloads one in 1 to 7 s, and uploads as fast or half as fast. A wait is a step that ran into its deadline without the joiner.

| | Got in | Their waits (most) | Stayed out | Their waits (most) | Told a deadline |
| --- | --- | --- | --- | --- | --- |
| Before | 24 | 70 (22) | 18 | 443 (55) | 0 |
| Now | 20 | 15 (2) | 22 | 22 (4) | 22 |

Some that are now out used to get in by luck, after many waits. Of the 22, 14 cost no wait at all, and 19 got in with the deadline that they were told.
The other three have an uplink that needs 14 s, which nothing had measured. They were told 20 s, and then 35 to 37.

- **Estimates decide whether several steps wait**, with no benefit of the doubt. Once the waits have begun, they go on while each gains.
- **Attempts decide the rest.** When a step has waited for a peer that was one result behind and it missed, the time that its fetch took is added up.
  At half a deadline it is ruled out, until it fetches twice as fast, is restarted, or the deadline is longer.
- **It is told**, in the receipt, in `status`, and by a notice to a trainer that is still in `catch_up`.

What failed:

1. **Shrinking the benefit of the doubt with each miss.** A gauge that has found no limit says infinite, and no factor helps: one case still waited 45 times.
2. **The first wait reset the joiner's head start**, so the second never came. It waited in vain once in every 30 s.
3. **`state-deadline` ruled out a joiner that used to get in.** It had been given slices, whose parts took the link that it needed. A peer that is
   trying to get in now owns nothing. In the next run it was a member from its 40th step, after 4 waits.

Holding back the *start* of a step would let every such joiner in, as no deadline runs before the first hand-in. We did not build that:
it is a wait for a straggler all the same, which only the clock would not see.

A peer that is ruled out goes on fetching, so that a better link is noticed. Beside two founders on 20 Mbit/s, such a fetch made rounds of 3.95 s take 4.7 s.

## Steps and fetches that waited in vain

**`training` 38543.** A peer was moved to a stage whose early results were lost. The step priced its way as if they could be fetched, and waited out
the deadline. Now a peer to which nobody gives the next result is not awaited, if another has the state.

**A fetch spent 3 s on holders that were known to be silent** ([journal 09](09-the-audit.md)). It now leaves them out until then, and asks the rest of the stage at once if that
leaves no member that it hears. The judge's excuse is gone, and `archive` 22582 passes without it. The judge also reads past aborted steps for
the receipt that bears a snapshot out, as a holder does.

## What still fails

[Journal 71](71-the-last-seeds.md) takes these up.

On `251369f`, from seed 840000: `training` 4,000 of 4,000, `ties` 2,000 of 2,000, `archive` 2,498 of 2,500 and `beginning` 2,997 of 3,000 passed.
None gave a wrong answer, and the five that failed also fail on `66781c5`, before the later half of this work. With those of earlier builds, for which alone a seed holds:

- **A peer that is moved must replay 16 steps or more, and misses a deadline** (`archive` 800677, `training` 104854, `ties` 820167). A lone replica's snapshots
  are not vouched for while a dead one keeps its seat, so only an old one is offered. Each replayed step costs round trips, which the forecast leaves out.
- **A peer without an open port is offered only a snapshot whose holders have none** (`ties` 830897), since two holders outrank one that can be dialled. It never gets in.
- **Peers are still reloading in the step after a rollback, or in a second rollback** (`archive` 822240, 831447, 841131 and 842406), and the judge expects it.
- The simulated trainer of a peer that is parting goes on handing in, and the judge then expects it too (`archive` 810963).
- **A first step aborts or never begins** while a stage's first weights are on their way (`beginning` 841566, 842205 and 842432). We did not find the cause.
