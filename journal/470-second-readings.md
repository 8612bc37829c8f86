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
| `0f859511`: a new leader believes neither of two | Yes: it asserted the bug. | Stands. The same times hold for a leader that stays, and the takeover has its own test. |
| `0f859511`: the registrar's rig dropped withdrawn records | No. | **Too loose, and tightened.** A file that was written and then withdrawn passed for never written. The rig keeps both again. |
| `0f859511`: the simulated organiser calls off more editions | Yes: that wait is the fix's cost. | **Weaker** by that wait, **and tightened:** any failing key was an excuse, and now only a member of that step is. 400 fresh seeds pass. |
| `0f859511`: the simulator's ledger forgets records | Yes: it ignored that. | **Weaker:** the judge protects no withdrawn record's file, and asks only that it was unsettled. Only the registrar's own test checks why it went, and that another way was left. |
| `0f859511`: a simulated leaver first reads its disk | Yes: the real peer does. | Stands. |
| `2b799106`: `--trust-step` is advised only beside an archive | Yes: the advice is now for one archive. | Stands, and asserts more. |
| `791af4f1`: the page refuses other users | Yes: it wanted the owner refused. | Stands, and tries more paths. It is skipped unless it runs as root. |
| `82f5dfde`: saves of 4, 7 and 7 | Yes: the missing one was the bug. | Stands, and is stricter. |
| `ae883c58`: a restored loader, whose hook draws in the first epoch | **No.** | **Weaker.** That case passed for a while and is now marked, as [an open bug](bugs/a-streams-own-generator-is-rewound.md). Only its count of samples is still asserted. |
| `ae883c58`: an endless stream raises an error after so many samples | No. | **Too loose, and tightened.** A restart gets past errors, so the test of epochs that the module cuts short passed even if nothing else ended the reading. It now checks the log. |
| `0d38879e`: that error comes after 20,000 samples, not 1,000 | Yes: a restart now reads 10,000 more on purpose. | **Weaker** as a bound, but it still fails a reading without end. |
| `f9883d10`: the GPU's pipeline test passes `works` | Yes: its calls lacked an argument. | Stands, with the same tolerance. It was only read here, and not run. |
| `ea0e1df5`, `b31e8109`, and the peer's and volunteer's tests: helpers follow the code | No. | Stands. The assertions are the same. |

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
