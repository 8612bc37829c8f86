# Checking editions, spares and bans from outside

A model that wrote none of them listed what the documents have promised since [the last check](185-checking-overlap.md), and taught the audit to check that.
[The manual](../docs/audit.md) has the last outcome, and [the next page](227-second-readings.md) the tests that changed.

## The promises

The first 132 stand, but 121 yields to a blackout, and 125 to a stage without an owner. In 117, a trainer now looks ahead from that state by its own guess.

133. An edition holds in every stage from the step that the organiser was told, and begins on a settled checkpoint. It is later only if the replicas cannot save that or agree on it.
134. Only a trainer of a step's edition computes it or applies its result, also after sleeping through several.
135. An edition has one recipe: its author's, or its code's.
136. An edition that never runs commits nothing, and `set --edition` takes it back.
137. With an archive, a run can be rewound to the step before an edition.
138. `set --microbatches` and `--noise` hold from their step, and no sample's number comes twice in a run.
139. A person's ban outlasts new keys, unused invites and restarts, and touches nobody else.
140. Nothing is kept of a streamed save that breaks off.
141. A spare gets every result and no microbatch, and works once its stage's other peers are gone.
142. With overlap, a restarted trainer counts as dead, and aborts no step.
143. A death is mended though the leader dies too.
144. A key that hands in nothing at once does not abort step after step. **Withdrawn**, as its fix broke the hard end. `haste` now checks that end.
145. Only signed code runs, and only with the volunteer's consent.
146. A volunteer keeps to its monthly cap.
147. A machine's GPUs count as one peer, and a trainer may be in a container.
148. Scheduled exports load, and are published only once they are evaluated.

The new swarms are `editions`, `editions-overlap`, `editions-archive`, `published`, `published-overlap`, `dials`, `bans`, `haste`, `spares` and `restarts`. They do not try 145 to 148.
A stand-in's update now depends on its script's rate, so a result that the wrong edition applies gives a wrong state. Each new rule has its planted lie.

## What changed in old trials and rules

| Was | Is | Why |
| --- | --- | --- |
| A call is hung after 100 s. | After 100 s in which no trial had paused its peer. | `absent` pauses one for as long as two restores take. |
| `borrowers` waits for a receipt with every seated peer. | With every one that does not rest. | It struck nobody in `guests-pipeline`. |
| A microbatch is dealt twice at most. | The count begins afresh once every machine has died at once. | [A blackout](207-power-cuts-with-checkpoints.md) takes all sums with it, so the step must be done anew. The promise was wrong, and the rule followed it. |
| A reserve is out for its trainer's sake. | Or the plan idles it, and it had no weight and no microbatch. **This is looser.** | The mended `guests-pipeline` was the first to make a sleeper own. The code meant that, and no document said it. |
| Only a move voids a hand-in. | So does a new edition, if the trainer is told `stale`. The step's clock then starts anew. | No swarm without editions is judged otherwise. |

Another model read these five. It refused one more as looser than the promise: one more deal for each new leader.

## What it found

No run had a wrong average, state or export, or lost a receipt.

| What | Where | State |
| --- | --- | --- |
| A peer panics at its first `status`, if its script has given a recipe and loaded a state before. | A storm, `recipe…` | Fixed |
| With overlap, `set --edition` cannot take back code that never runs, and the run hangs. | `editions-overlap` | Fixed |
| The archive thins away the checkpoint on which an edition began, so the rewind fails. | `editions-archive` | Fixed, for the last three changes |
| An early hand-in aborts a step again after a change of leader. | `haste`, as it then was | That whole fix was withdrawn, so [its bug is open](bugs/an-empty-hand-in-aborts-every-step.md). |
| A new leader deals microbatches a third time. | `repeats-anew` | [Open](bugs/a-new-leader-deals-a-third-time.md) |
| With `--noise 0.001` and lines of 1 Mbit/s, a result went from 7 bits to 32, back, and to 32 again within 0.6 s. A sound peer then missed the deadline. | `spares` on 637cf64c, step 10 | Not looked into |

Two rules are stricter than the design, and were left so: an edition may wait for a checkpoint beyond the printed step, and a silent peer may abort a pipeline's step.
`spares` needs links on which the plan surely makes one. No plan or receipt names spares, so it takes five steps without a microbatch for the sign.

## Every run

| Build | Load on 32 cores | Swarms | Commits | What failed |
| --- | --- | --- | --- | --- |
| a086e717 | about 150 | The 79 old ones | 7,164 | The panic, the third deal, four late steps, one dropped peer |
| b7fe3e25 and later | about 150 | The new ones, as they were written | | The other findings, and faults of the new trials |
| 904a2a10 | about 190, with leaders held up for 6 s | 14 | 633 | Times in 10, with decisions after up to 31 s, and sound peers dropped in two |
| 637cf64c | up to 350 | 89 | 8,310 | Four swarms: a late round, a dropped peer, an abort, a late edition |

To tell starvation from a fault of the new pacing, four of those ten then ran on b7fe3e25 and 904a2a10 side by side. None was late on either. Their failure stands.

| Build | Storm | Seed | Minutes | Faults | Commits | Alarms |
| --- | --- | --- | --- | --- | --- | --- |
| a086e717 | `pipeline`, 7 peers | 501 | 8.6 | 123 | 420 | The panic, 15 aborts, 15 long steps, 2 late |
| 904a2a10 | `pipeline` | 501 | 8.8 | 108 | 665 | none |
| 904a2a10 | `state-target` | 502 | 9.0 | 183 | 219 | 2 late |
| 637cf64c | `pipeline` | 503 | 9.1 | 124 | 884 | none |
| 637cf64c | `state-target` | 504 | 10.2 | 107 | 264 | 4 late |

The storms' judge was older than the last check's, and the table leaves out three kinds of its alarms. It objects to owners behind NAT, which is now allowed, so that rule told nothing.
In 503 it waited for four peers that the plan idled. In 504 it counted three lost hand-ins for two dropped peers, where half of the contributors remained.
