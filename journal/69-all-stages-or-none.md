# Every stage applies a step, or none does

## The problem

Each stage decided its steps by itself. If one round aborted, seven eighths of a model took a step and the rest did not:
the schedulers drifted apart, and no single process could have made that model. The simulator had no rule against it.
Once it had one, 508 rounds in 2,000 training stories turned out to commit a step that another stage had aborted.
Rollbacks were the same fault on a larger scale, since one stage could give up several steps alone.

## Where the decision goes

| Option | Who must learn of it | |
| --- | --- | --- |
| Each receipt stands, and a step is applied only if all of them committed | The peer, catching up, the history's hash, the codec's feedback, pruning, and every client | A receipt would no longer say what became of its step. |
| The conductor vetoes a commit until all rounds are ready | The commit core | A stage that is done would run into its hard end while a slow one drains. |
| **Hold each round's verdict, and store all in one transaction** | Nobody | Chosen. To the conductor it is a slow write, which it already had to survive. |

Only the last was built. It is package `barrier`, of under a hundred lines. Nothing that reads a receipt changed.
Since all receipts pass one place, it also joins the results' norms, which is all that clipping needs.

The wait costs a step nothing, as the next one's microbatches needed every stage anyway. On `pipeline-averaging`, in
three alternating runs of three steps on a busy machine, a step took 13.2 to 13.5 s before, and 13.1 to 13.5 s after.
But a stage's *wait* now includes the slowest stage's round, so compare pipelines by their steps.

An abort does not end the other stages' rounds early, though that would save their bytes. A stage with no peers at all
would then burn one step after another, where now the run waits for it.

## Rollbacks

The barrier gives every stage the furthest rollback of any. I expected that to need a new protocol, since the others
may no longer have the state of that step. It does not: such a stage is then lost in its turn, and all go back further,
at worst to the archive's last whole model. In 2,000 archive stories there were 703 rollbacks, against 797 when each
stage went back alone. The price is that sound stages give up steps which they still have.

## What failed

- **A rollback went stale at the barrier** (`archive` 942). It waited 17 s for a stage without peers, its holders came
  back meanwhile, and a step that they had was given up. A rollback now ends the step in all stages at once.
- **A stage rolled back to a step that was already given up**, in 3 of 2,000 stories. Its census was from before another
  stage had taken everybody further back.
- A new leader first aborted a held round for being past its hard end. A decided round's recorded clock now stops.

## What is left

- A result is on three disks when its round ends, and those may be lost before the last stage's does. The step then
  commits and is lost at once, as it could always be a moment later. Faults destroyed a state in 16 of 2,000 training
  stories, against 13 before, and in 35 against 32 of the beginnings.
- A peer that is revoked while its stage waits still counts in that step.
- The lab's judge and the audit see only replies. So they find a step late only if it is late by every stage's clock.
  The simulator still times each round by itself.
- The stages may count different microbatches, when a peer is lost with some ([13](13-the-pipeline.md#counting-once)).
