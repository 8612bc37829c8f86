# Attacking the answers

[The last check](603-attacking-the-arguments.md) found four arguments that covered only a part of their bug. A model that wrote none of the answers read each beside its code, with the same questions.
Are the two histories alike? Are the assumptions stated? Do the fix and the argument together cover the bug?

| Answer | Verdict |
| --- | --- |
| [A computer counts once](622-one-computer-counts-once.md) | Holds for virtual machines. It was false for containers: [fixed](#containers). |
| [Steps on wrong weights](623-steps-on-wrong-weights.md) | Holds, given that a step needs two disks and not two computations. The finding could go untold: [fixed](#a-finding-that-nobody-was-told). |
| [A stage checks its gradient](660-a-stage-checks-its-gradient.md) | The check does what it says. **[What remains is open](#shared-data), and not proved.** |
| [Witnesses give the ledger back](690-witnesses-give-back.md) | Holds, as does the argument for a command. A fork that no witness has the steps to show is replaced without `--force`, which the page now says. That step was already [decided twice](541-the-archive-is-a-witness.md#what-is-impossible). |
| [A missed audit waits](692-nobody-at-the-controls.md#two-waits-that-stay) | Holds for some bound, if training must go on while the script is away. It does not force today's. |
| A reboot of all waits, on the same page | The histories are alike, but the second needs two disks of three to go back, which the promises assume away. And with an archive it needs three leavers, as fewer commit nothing without it. So this wait is a choice of safety. It loses nothing. |
| [A member that is away](603-attacking-the-arguments.md#a-member-that-is-away) | A keeper's restart is [fixed](#a-keepers-restart). A stage that mixes clients with and without a state was open, and [a rule has since ended that in production](bugs/missed-commit-is-lost.md#a-stage-with-both-kinds-of-client). I read that rule, and found no gap. |

## Containers

The argument said that a container on the leader's kernel shows what a rehearsal's network namespace shows. But it also has its own name and processes.
And the case is ordinary: a coordinator, an archive and a volunteer in three containers of one host passed for three computers. A report now marks those too, and only a bare network namespace stands for a computer.

Two corners are left. An export compares the author's marks with the archive's, and two containers of one host are unlike after a reboot. And nothing counts the coordinators' computers, which the organiser chooses.

## A finding that nobody was told

The pause was made only if the first wrong step came after the run's last pause for harm. So if the guard paused at step 380, and the organiser resumed, a finding at step 400 about step 350 was dropped for good.
Wrong weights are just what makes a loss rise. Now only an earlier finding of the same kind counts. A guard's pause between a checkpoint's step and its record can still hide it.

`export` also gave the marked checkpoint without a word, and at a run's end no pause stops anything. It now warns. It does not refuse, as the state is the true one of the committed steps, which only the organiser gives up.

## Shared data

The claim was that [551](551-what-no-rule-can-end.md#a-gradient-that-one-machine-gets-wrong) and [583](583-only-the-published-code.md#with-own-scripts-it-is-impossible) cover what the check misses. Both assume that no other machine can read the samples, or that none computes them again. In a pipeline the first is false, and the second is a choice.

This much can be proved. Assume that some microbatch is computed only once, as otherwise the run does half the work. A fault that strikes just that one looks like a microbatch with that gradient, since no other machine ever had the true one.
So **some wrong gradients count in any design**, and the README's limit is true.

That a *lasting* fault counts *until it is revoked* does not follow. One repeated microbatch in a hundred would find it, and a third machine would say whose it is. The check has narrowed this to gradients that still point downhill, to trainers that have no memory for it, and to dealt samples outside a pipeline.

## A keeper's restart

A restarted keeper forgot whom it owed, and deleted their results. Peers now keep their receipts, so it reads those first. A volunteer has some 1,000 steps of them, which is the bound for all but the newest eight results.

**Tests.** `TestWhoSharesAComputer`, `TestItTakesTwoMachinesToFindStepsAstray`, `TestALoneMembersWrongStateIsNeitherExportedNorGivenToANewcomer` and `TestARestartedKeeperKeepsTheResultThatAMemberIsOwed`. No real container was run.
