# Some seeds with states still fail

**Open.** PROMISE

**How it shows.** About one fresh seed in 500 fails: [50 of 25,200](../450-seeds-that-looked-like-losses.md), which also sorts them. In none does the judge find a committed step gone, but for one error of its own, or a wrong state settled. These kinds have no file of their own:

| Seed | How it shows | Cause |
| --- | --- | --- |
| `states` 706004606, `states --heavy` 700004893 | The archive objects, which pauses the run. Or the volunteers are killed, and the last step has no checkpoint. | It slipped before its last restart, and cannot replay from before that. |
| `states --heavy --target` 970004130 | One slip of the archive pauses the run. | Its tie follows one of the volunteers alone, and seems to be counted as its second. Not traced further. |
| `states` 711000068 | Ties, and no checkpoint for 49 steps, beside a forger (K73). | Each tie has the team replay and drop its saves. Not traced further. |
| `states --heavy --target` 706005454, `lies --heavy --target` 706006714 | A stage stands still, or aborts every step (K72). | Not traced. |
| `archive --heavy --target` 980003168 | After all volunteers have lost their disks, every step aborts for want of the archive's copy. | One of its results had rotted. Not traced further. |
| `states --guard` 950005525 | A step of two members commits 4 s after the archive has died. Its copy is on the archive's disk. | The leader was paused for 6 s, and seems to take a report that had waited for a new one. |
| `states --heavy` 960002379 | A round is undecided after 24 s, with a hard end of 20 s. | Not traced. |
| `custody` 960001089, `custody --heavy` 980001261 | A peer that has left is given a slice as an attendant. | Not traced. |

These failed earlier, and now pass with no fix that is known to be theirs, so their causes may remain: `states --heavy` 704000323 (two differ, and neither can replay)
and 610022117 (the judge takes a large state's interval for a small one's);
`states` 610008283 (two keys write a checkpoint beside an archive). `states --editions` 710001413, of that last kind, was not run again.

With [the new step](../670-judging-the-new-step.md), no retake of 40 or more shows three that had pipelines, and `TestPipelinesThatOnceStoodStillGoOn` has them.
In `states --target` 950002952 no microbatch counted beside a forger, and in `states` 960000652 and `overlap` 76000025 the microbatches went on past their limit. Those were the dealer's, which is gone.
In `states --target` 706006308 a forger claimed the step of a lost result, and no rollback came in 90 s (K73). That cause was not touched.
After [the placement changed](../681-placing-for-runs.md), its retake 36 had the four sound peers out as catching up in every second step, which the forger then committed alone. That was not traced. That retake passes now, so that test has it too.
**The first stall is still there.** On `3076dd0d`, 2 of 400 retakes stood still, and in 240, which was read, the forger had claimed the lost step. That is too rare for a marked test, which any change of the protocol would move.

Two more were traced at their old commits:

- `states --heavy` 714001481 committed with one copy after all lost power. It fails at the parent of `283d83a3` and passes at it, which is [its fix](a-waking-member-lets-one-disk-commit.md).
- `states --heavy --target` 714003154 fails at `c080e2a8`. Of three members of step 1, one was moved before it had saved, and one was a forger that the organiser revoked. After 30 s the third's true state was written as one machine's, and not settled. The mover had loaded another stage's state, and had none to give. That can still happen, and [a production run exports no such file](../550-two-machines.md).

The table's seeds replay on `009f696a`, and have [since moved](../520-one-core-for-the-peer.md#seeds). No retake that was tried shows 970004130, so it has no test. `custody --target` 960005518 was [the judge's error](../604-reading-the-changed-tests.md#the-archive-that-seemed-to-delete-a-state), which is mended.

**Tests.** Both of `TestAnArchiveThatCannotReplayItsMishap…` and each case of `TestOtherSeedsWithStates` are expected to fail. Of 400 retakes of 706004606 on `3076dd0d`, 9 paused, and 20 ended without their last step.

[A later sweep](../925-why-the-conductor-stays-large.md#the-sweep) lists nine more seeds, of several stories.

Of seeds 2000 to 2199 of `scarcity --editions`, five fail, all trials. In four, [a plan takes a stage's last live trainer](a-plan-takes-a-stages-last-live-trainer.md).
In 2005, peers without trainers are drawn for a checkpoint one after another, and each has its time.

In `states --production` 1139 and 1347, [the judge lacks two of the product's rules](../1070-two-production-seeds.md).
