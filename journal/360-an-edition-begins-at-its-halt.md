# An edition begins at its halt, on a settled checkpoint

## The problem

A halt whose checkpoint could not be had was lifted for another step, and one that rested on a single machine was good enough. So an edition began later than `publish` had printed, and joiners had to replay steps whose script nobody could start.

## The rule

- A halt is never lifted. Only the organiser ends it, by calling the edition off.
- Nobody is moved or sent to rest meanwhile, except [one peer into an empty stage](bugs/a-death-in-a-halt-stalls-the-run.md).
- The edition begins once the last state's checkpoint is settled.
- A halted run makes no steps, so nothing would settle a lone member's. The organiser's command does, once all stages stand still and no better team is to be had.

With the rule in the simulator's judge alone, 1 of 40 seeds of `states --editions` began an edition on an unsettled checkpoint.

## Options for the lone member

| Option | |
| --- | --- |
| Wait for `rollback --accept` | One volunteer alone would hang at every change. |
| Store it as *accepted* | Archives do not audit those, so a lone liar's state would be exported. |
| **Settle it, and keep its basis** | Chosen. It is as if 96 steps had passed. |
| Settle what was computed once, too | One slip would become the run's state, and free the results that could show it. Such an edition begins unsettled, as before. |

The losers were weighed on paper.

## What went wrong

- The first draft settled as soon as an edition was coming. Seed 266 of `training --ahead --editions` settled step 7 while step 8 was open. The conductor now says when all stand still.
- Seed 71 had [a second cause of late editions](bugs/an-edition-begins-later-than-was-printed.md).
- Seed 1238 of `states --ahead --editions` held a halt for good. One stage's file had been computed once, and to better the record every stage had to compute anew, though another had only newcomers, who had loaded theirs. At a halt, a sound file now stands (`TestAHaltAsksNoStageForAFileOnWhichTwoHaveAgreed`).
- With `--heavy --ahead --editions`, three more showed (`TestSeedsThatHaveFoundFaultsOfHaltsPass`). A move that was planned before the call took a stage's only member away at the halt, and is now taken back (`ties` 610012785). A paused step counted as begun ahead, so no later plan reached it (`states` 610010063). And a run whose peers were all wiped in step 1 passed for one without states (`disks` 610012850).
- [Some seeds still fail](bugs/seeds-with-editions-that-still-fail.md).

## Cost

- Two replicas that disagree hold the halt, and so does a stage with only a newcomer left. `status` says `stalled`, names them, and gives the commands.
- A lone member is believed at a change, and not only after 96 steps. So is one of two, once the other has been gone for 30 s. An archive with the script still audits it.
