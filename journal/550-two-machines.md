# No step and no export rests on one machine

## The problem

Eight bugs had one cause: the run went on with one machine, and believed it in the end. With its archive stopped politely, a stage of one committed to a single disk.
A lone member's checkpoint was settled by a count of steps, and exported at once. An archive beside one member checked only itself. Each fix had added to the leader's memory of who had differed, which the next leader lacks.

## The rule

It holds [in production](540-a-runs-terms.md). A trial is as before.

| | Where |
| --- | --- |
| A commit needs two disks, of which the archives are one. Nothing excuses that. A peer with no state of the stage is no disk, as its copy would save no step. | `warrant/copies.go` |
| A checkpoint is settled only when two machines have computed it. An archive's checker is a member, and not the archive again. | `registrar/team.go`, `record.go` |
| An export needs a record that names two machines, or one and this archive's audit. That is read from the folder, so it holds offline. | `checkpoint.RestsOnOneMachine` |

So neither the leader's memory nor the ledger's answer stands between a wrong state and an export. `--step` and `rollback --accept` remain the organiser's word.

## Waits, and how they end

A stage with one disk does not begin its round, so that its data is not skipped. Nor does a stage go on for ever on one computation, as all its results must be kept: where a trial settles at the latest, after 384 steps or 8 GiB, it waits.
`status` names the cure for each. A plan begins beyond every step that has begun, so a newcomer would get its seat after the step that waits for it. Three things prevent that, in this order:

1. A production pipeline deals no further step while a stage waits, so the plan can hold for the open one.
2. Without microbatches, a plan begins sooner in a waiting stage, as it does in one that lags.
3. Otherwise the waiting step aborts, once the coming plan would end the wait. That takes 5 s of waiting, or a deadline and 30 s at least if over 20 steps are at stake.

The last two also end a trial's wait for an archive that is down, which six newcomers could not. On real processes, a pipeline with overlap that had stood still for good lost two steps and 20 s. The planner gives a production stage its second peer before it makes any other safer.

On real processes with PyTorch, a lone member beside an archive that only stores stopped before step 412. A newcomer had it going in 10.5 s, with no abort, and the export was right to 7e-7. The archive's script ended it too.

## Options that lost

- **Demand an archive with the script.** Two members give both disks and both computations.
- **Write no lone checkpoint in production.** Then every record would be sound, and `export` would need no rule. But the lone member would no longer replay each interval, so a slip would count for 400 steps where a trial ends it in 16. Nor would `--step` have anything to give.
- **Keep the archive's two computations, and ask the one member to second them.** That is three computations, and a second set of time-outs and verdicts. As the checker, the member uses those of two keys, and the archive's script has half the work.
- **Settle in the end, and mark all later states.** One lonely night would then taint a run for good.
- **Delete the leader's memory of disagreements.** A trial still exports a lone member's state, and would then export a dispute's survivor, which it refuses today. So all of `disputes.go` stays, and production does not depend on it.

## What the simulator found

Its judge counts the machines that really have a result or have computed a state, and excuses no fault. It catches each of three planted breaks: one disk, one machine's export, and one machine's settling. An organiser who only reads `status` brings newcomers.

- The first version skipped at once. A new leader that had yet to hear a member gave up 19 steps of a lagging stage.
- A pipeline that is held has not begun its step, so dead trainers were never found off work, and their stage got nobody.
- A stage with no working peer at all waited too, where its steps should abort until it is given others. It now waits only with exactly one.

The same 1,400 fresh seeds of `states`, `custody`, `disks`, `lies` and `states --heavy --editions`:

| | Failed |
| --- | --- |
| `009f696a` | 4 |
| This build, as trials | The same 4 |
| This build, in production | 9, of which 3 are among those |

None is a lost step or a wrong state, and none rests on one machine. Of the six more, two wait past the deadline for a member that has died, and one aborts with nobody present, as seeds of `009f696a` do. In one, a lone member's checkpoint was written, unsettled, just after a dispute with the archive.
Two were the judge's, which is mended: it took peers without the state for sound disks, and demanded the archive's file though a forger was its checker.

On the real peer's core, 1,200 more seeds in production had five failures, again of time alone. One was the simulated organiser's, who brought nobody for the last step.
Two show a cost of holding a step: if the plan that refills a stage moves all of another's trainers, which have already asked for that step, they give it up, and it aborts.

## Three disks, and the check that was loosened

Until `334cff82`, the simulator and the audit demanded three disks, or as many as the step had members. **That check was wrong, and is not put back.**

- It passed one disk too. The conductor met it by dropping members until it held: [one of eight committed](bugs/full-disks-let-one-of-eight-commit.md) when the others' disks were full.
- It contradicts the first promise. Of three members, let one die after its upload. It stays in the average, and can keep nothing. The old check then demands that it be dropped, or that the step abort.

What replaced it asks for every disk that was able, and the archive's. That had no floor but one. The floor is now two in production, in `checkTwoDisks` and the audit's `nothing_rests_on_one_machine`, and does not depend on the number of members or on any fault.

## Cost and limits

- A stage of one needs an archive, and its exports and editions need the script there or a second volunteer. If all volunteers are killed, the last step needs one trainer for each stage, or `--step`.
- A machine is a key. Two peers on one computer pass for two.
- What a trial has settled stays so after `set --production`.
- [Three things remain that no rule can end](551-what-no-rule-can-end.md).
