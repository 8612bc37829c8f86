# A moved peer sits out more steps than it did

**Open.** Lost time, since checkpoints

**Found by** the audit's swarm `target-pipeline`, on each of three builds.

**How it shows.** A peer that is moved to another stage is `catching_up` for two or three steps, where the audit's rule excuses one. The averages are right.

**Likely cause.** It used to copy a member's save of the last step. It now loads the last checkpoint, and replays the results since.

**Test.** `scripts/audit/run target-pipeline` fails. The suite has no test that is marked for it yet.
