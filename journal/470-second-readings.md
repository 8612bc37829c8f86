# 470. Second readings, and the audit's failures

A model that wrote none of these changes read each, and asked whether the old check was wrong, and the new one is as strict.

## Changed tests

| Change | Old check wrong? | Verdict |
| --- | --- | --- |
| `ab96080c`: all right disks get a machine's memory, and `serving` is counted with `>=` | Yes: an era logs it anew, and the set-up would wait for witnesses. | Stands. The old images still have no memory, and the unmarked test asserts more. |
| `c0fc6b5d`: a resumed stream | It was marked, and the bug is fixed. | Stands, and is stricter. |
| `c374a997`: a set-up moved into a helper | No. | Stands. The assertions are the same. |
| `8235e0f7`: a hung trainer | Yes: it demanded a goodbye on a timer. | Stands. It forbids that, and has one more case. |
| `7f848165`: the organiser answers a loss in the last round | Yes: a stage that has lost a step must wait for the organiser, who never came. | Stands. `checkOffer` still fails any rollback of a step that can be reached, and no finished stage is rolled back. [The bug](bugs/a-deserted-lagging-stage-never-ends.md) stays refuted. |
| `7f848165`: a silent reserve may stay named | Yes: in 714001083 the result was whole 4 s before. | **Too loose, and tightened.** It went by `Attends`, which the conductor sets for any dropped seat with slices. So a member that was dropped before its round could have kept them. The seat must now have been a reserve, and some peer have had the whole result. [The bug](bugs/a-replaced-key-is-given-a-slice.md) stays refuted: its seed passes, and 1,200 fresh ones had no such complaint. |
| `338c4723`: a retry may go on past the deadline | Yes: its member had delivered its vector, and owed only what two dead owners had taken. The promise names that retry. | Stands. The hard end is still asserted, and `checkStragglers` tells the two apart. [The bug](bugs/repairs-run-past-the-deadline.md) stays refuted, and [real stragglers](bugs/a-straggler-passes-for-a-repair.md) stay open. |
| `ce46d6b2`: `==` became `<=` | Yes. | **Too loose, and [replaced](bugs/a-test-counts-conductors-by-the-log.md).** |
| `880f810e`: the long dead may abort a step | **No.** On that commit the audit's `deaths` aborted a step with 10 sound members. | **Restored** by `60e9b9f6`, whose judge is stricter than the one before both. |
| `880f810e`: no newcomer stands in, a third peer joins after step 1, and refused inputs abort early | Yes, as founders now vote. | Stands. No assertion on lost steps has changed. |
| `3e1eb00c`: a leaver is not one of three sound disks | Yes: in two fresh seeds that it failed, most of the stage had just left. | Stands. |
| The guard's tests of leaps tell a loss | No, but the rule has [changed on purpose](460-a-leap-and-its-loss.md). | **Weaker** for a trainer that tells no loss. That case has its own marked test and its line in the documents, and the audit's `guard` passes without a loss. |

## The audit

The six swarms of [the failed audit](449-the-whole-audit-and-a-sweep.md) were traced from its records, and run again on `36a8419f` and on `893cf445`.

| Swarm | Cause | Again |
| --- | --- | --- |
| `guests`, `guests-apart`, `drafts-guests`: a hand-in did not stand | [The judge](bugs/the-audit-misses-a-move-and-a-blackout.md) | Eight more such, and none with the mended rule |
| `pipeline`: dealt twice | [A blackout that the trial did not record](bugs/the-audit-misses-a-move-and-a-blackout.md) | Passed |
| `guests-apart`: no aggregator | [Open](bugs/a-mover-cannot-own-for-its-new-stage.md) | Did not show |
| `resting`: no recovery | [Open](bugs/fast-joiners-trail-three-slow-members.md) | Passed once, and failed once |
| `spares`: 9.1 s | [Open](bugs/rounds-end-late-without-a-fault.md) | Passed |

So those three can still fail an audit now and then. Each costs time or one step, and no average or state was wrong.

## Flaky tests

[One](bugs/a-tests-trainer-ignores-stale.md), [two](bugs/a-test-counts-conductors-by-the-log.md) and [three](bugs/a-tests-hand-ins-straddle-the-deadline.md) were mended. Each then passed 30 runs of 30, beside a load of 55 to 140 on 32 cores.
Only the first was made to fail again beforehand. The other two had passed 40 runs of 40 unchanged, so their causes are from a log and from reading.
