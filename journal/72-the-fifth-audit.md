# The fifth audit: takeovers, guests and whole pipelines

Much had changed since [the fourth audit](09-the-audit.md#the-fourth-audit): the round record, the sealed commit core, the planner,
the estimator, guests, all-or-none pipelines, ties and the archive's last step. The old trials reached little of that. On the first build
with guests, 2 of their 1,724 commits had one. Somebody who wrote none of it added ten swarms. [The table of claims](140-checking-checkpoints.md#earlier-checks) has the outcomes.

## Seeing from outside what happens inside

| To try | The difficulty | What the trial does |
| --- | --- | --- |
| The leader dies after the close | A trainer cannot see the close. | A contributor dies with its upload done, while another holds the round open. The leader dies at the first `holding` event, which needs every part. A first round without that death shows that the contributor would have counted. |
| One liar | The real binary does not lie. | `build-liar` compiles a peer with one line changed, by Go's `-overlay`. A proxy that rewrites reports would need no source, but must speak gRPC and pose as a coordinator. |
| A log that nobody reads | A short run does not fill a pipe. | The trial fills it, and also the pipe between a coordinator and its worker. |
| Guests and relays | The audit had no NAT. | A routing rule drops a peer's answers from its port. With two open peers in three stages, one stage must borrow. |
| A guest is no disk | A receipt only claims three disks. | All die at a commit, and each keeper in turn is the only member left with the result. |

## Would the trials notice?

Each rule is shown a forged record, as before. That does not show that a trial reaches the fault, so we also ran broken builds.

| Build | Noticed |
| --- | --- |
| `b454166`, from before the fixes | It dropped the dead contributor in both rounds in which the leader died. Its liar, which lied about the clock, aborted one round of five. With full pipes it committed nothing for a minute. |
| A revoked guest's results are kept | `revoked_own_nothing`, by its demand for a new attempt. The slices alone look right. |
| A stage commits though another aborts | `one_stage_aborts` |
| A peer leaves without waiting for the archive | `the_run_just_ends`: the export was of step 4, not 8. |
| The learning rate factor is lost | `one_factor` |
| No fetch is relayed | The swarm `relays` never got all its peers to count. |

## What it found

No trainer got a wrong answer, and no receipt or confirmed result was lost. [Five things failed](140-checking-checkpoints.md#earlier-checks), and they teach two lessons.

- **Three are about a peer that is moved.** It could not reach its old stage's results through a relay. Between stages that are many steps
  apart it sat in both, so that a sound member was dropped on its account, or in neither for over a minute.
  Guests did not cause the last two. But a stage whose owners are borrowed is slower than the others, and few owners are often moved.
- **A bound that grows with the fault cannot catch it.** `within_deadline` allows 2 s for each retry. With full disks the planner
  dropped and admitted five peers in turn, 26 times, and so a step of 12 s passed. We saw it only by reading the slowest decisions.
  `full_disks` now demands the deadline itself.

## Where the audit was wrong

- `hard_end` reported 31 s for a round that took 3. Its only answered hand-in came from a sleeper, after the decision, and the rule counted the time between them backwards.
- `only_the_diverged_are_refused` was older than ties, in which the sound replica must recompute too. It now skips an aborted step whose recorded hand-ins have no largest camp.
- The new `nobody_else_is_dropped` first demanded too much. A pipeline may give the struck guest all the microbatches of its own stage, and then the step must abort.
  Nor can a step count on a peer that is revoked, or that its old stage still has.
- The first `another_deadline` restarted its straggler, and no step waits for a peer that no trainer has used.
- The swarm `guests` keeps its stages within four steps, as waiting for moved peers took most of its time. The first workload found two of the failures, so it stays, as `guests-apart`.
