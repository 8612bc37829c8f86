# Checking editions, spares and bans from outside

A model that wrote none of them listed what the documents have promised since [the last check](185-checking-overlap.md), and taught the audit to check that.
[The manual](../docs/audit.md) has the last outcome, and [the next page](227-second-readings.md) the tests that changed.

## The promises

The first 132 stand, but 121 yields to a blackout, and 125 to a stage without an owner. In 117, a trainer now looks ahead from that state by its own guess.

133. An edition holds in every stage from the step that the organiser was told, and begins on a settled checkpoint. It is later only if the replicas cannot agree on that.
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

Another model read the first four. It refused one more as looser than the promise: one more deal for each new leader.
