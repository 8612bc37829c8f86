# A run's terms

**Problem.** With no flag but an address, `init` made a run of one coordinator, whose stage of one could commit to one disk. Five open losses needed nothing more than those defaults.
Earlier fixes that refused such runs failed 13 and 14 tests, and would have broken the README's first commands: on one machine, everything rests on one machine.

**The rule.** A run has *terms*. In **production**, no receipt rests on one machine unless the organiser has chosen that, and no step or export does. A **trial** is as runs were.
A loopback address implies a trial, as no second machine can join it. `--trial` and `--production` override the address.

The terms are a setting that a control can replace, as the deadline is. So `set --production` holds from one step, and `controls.IsProduction` answers for the conductor and the registrar alike.
An archive keeps the answer in a file, for `export --offline`. The zero value is an earlier release's run, which behaves as a trial does. So nothing stored needs a migration.

## Options

Only the chosen ones were built.

| Question | Option | Why, or why not |
| --- | --- | --- |
| Production without `--coordinators` | Default to 3 | `init` succeeds, and the one coordinator of an old script then serves nobody, for ever. |
| | **Refuse** | The error comes at once, says what 1 gives up, and names three cures. |
| A stored run | Put it into production at the upgrade | A stage of one would stall, at a moment that nobody chose. |
| | **It keeps its terms** | `status` says so, and names the cure. |
| `set --production` with one coordinator | Warn | That organiser took a default, and has chosen nothing. |
| | **Ask for `--coordinators 1`** | Any other number names `backup` and `restore`, which is how a run grows today. |
| `restore` beside a live run | Ask for `--yes` only while the run answers, as before | A run that has moved, or is cut off, does not answer. |
| | **Always ask** | It still says if the run answers. `--trial` has a new key, and needs no word. |

There is no `set --trial`: nobody has needed one. `restore --trial` makes a trial, and any other restore keeps the backup's terms, whatever its address.

**Tests.** `TestInitChoosesTheTerms`, `TestATrialGoesIntoProductionAndARestoreKeepsThat`, `TestARestoreNeedsAWordThoughTheRunIsSilent`.
