# Some seeds with states still fail

**Open.** PROMISE

**How it shows.** About one fresh seed in 350 fails: [28 of 9,610](../380-evidence-at-a-runs-end.md), of which 24 only lose time or a step. These are about checkpoints:

| Seed | How it shows | Cause |
| --- | --- | --- |
| `states` 706004606, `states --heavy` 700004893 | The archive objects, the volunteers are killed, and the last step has no checkpoint. | It slipped before its last restart, and cannot replay from before that. |
| `states --heavy` 704000323 | Two differ, and wait for the organiser. | Neither can replay. |
| `states` 711000068 | Ties, and no checkpoint for 49 steps, beside a forger (K73). | Each tie has the team replay and drop its saves. Not traced further. |
| `states --target` 706006308 | No rollback comes in 90 s (K73). | A result is lost, and a forger claims its step. Not traced further. |
| `states --heavy --target` 706005454, `lies --heavy --target` 706006714 | A stage stands still, or aborts every step (K72). | Not traced. |
| `states` 610008283, `states --editions` 710001413 | Two keys write a checkpoint beside an archive. | In the first, it is still in doubt from the storm. |
| `custody --heavy` 714002650 | A leaver is let go with the only way to a step. | It had just restarted, and reported no file. A real peer first waits until it has read them, which the simulated one does not. |
| `states --heavy` 714001481 | A step of three members commits with one copy, just after all lose power. | Not traced. |
| `states --heavy --target` 714003154 | One key is believed alone, beside a member that was moved. | That one was moved before it had saved the step. |
| `states --heavy` 610022117 | An old file stays. | It is still listed: the judge takes a large state's interval for a small one's. |

**Tests.** `TestAnArchiveThatCannotReplayItsMishapLeavesTheLastStep` and `TestAStageWhoseLastResultOnlyAForgerClaimsGoesOn` are expected to fail.
