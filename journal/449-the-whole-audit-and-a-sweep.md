# The whole audit, and 24,000 seeds

Both ran on `15e1788d`, and **both failed**. None of these failures has been traced.

## The audit

It ran ten swarms at once, and for a part of the time beside a load of over 150 on 32 cores. 94 verdicts had no violation, and six had some:

| Swarm | Rule | What it saw |
| --- | --- | --- |
| `guests`, `drafts-guests`, `guests-apart` | `told_the_truth` | A first hand-in did not stand, 14 times. A guess: a move voided it, which the judge sees only in a trainer with a state. |
| `guests-apart` | `nobody_else_is_dropped` | A step found no peer that could aggregate. |
| `spares` | `within_deadline` | A step took 9.1 s in one attempt. |
| `resting` | `recovers` | No commit came in 60 s when only resting peers were left. |
| `pipeline` | `dealt_again_once` | Step 46's microbatches were dealt twice. |

## The seeds

`scripts/checks/sweep --seed 801000000 states` failed 59 of 24,000. Most only lose time or a step. Among the others:

| Story and seed | Complaint |
| --- | --- |
| `custody` 801002917 | A leaver is let go with the only way to a step. |
| `custody --heavy` 801008069; `states --heavy --target` 801016760, 801017854, 801018416 | The run ends without a checkpoint or an export of its last step. |
| `archive --target` 801015600 | A checkpoint rests on one computation, though the archive computes. |
| `states --heavy --target` 801017687 | The run does not go on after its faults. |
