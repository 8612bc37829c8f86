# Nobody wins a disagreement

**Problem.** Six tests from outside, and the simulator, each ended with a wrong model or a false accusation. In each, one side of a difference won by default: the archive because it was preferred, the volunteers because they replayed sooner or the audit never came, and a replica because its replay could not be had.

**The rule.** A difference puts both sides in doubt, back to the last step that both bore out. Both replay. What is in doubt is not written, trained on or exported. Only evidence or the organiser ends it.

## Choices

| Question | Taken | Not taken, by reasoning alone |
| --- | --- | --- |
| An archive is unlike the members | It is no candidate, and its audit of their checkpoint pauses the run | Having a volunteer compare each of its files. That would also show errors that no sketch does, but costs a state's download each time, and lets one key block the archive. [Two now do](350-a-second-for-the-archive.md). |
| The newest checkpoint awaits its audit | `export` and the schedule fail | Falling back on the last audited one: a script that has died would end the exports unseen. |
| The word for a missed audit | `archive --trust-step N` | `export --step` alone, which no schedule can give. A flag without a step would also cover the next gap. |
| A replica cannot replay | It follows and saves, but hands nothing in | Withholding it altogether: it would have no save for the organiser to accept. |
| A follower's vote | Its sketch in its standing, only beside a lone member or in its own tie | A sketch in every peer's report. A dissent after the fact lets a wrong step commit. |

## What failed

- At first every party to a tie voted by its standing. One that then reloaded for rounding had shown two states, and was refused though it was sound (`ties` 570000145). Only followers do so now.
- The volunteers' wait for the archive needed a second change: each tied step had all parties replay anew, so a slow one could never arrive.

## Numbers

The judge's new rule, no hand-in on a doubted state, failed 6 of 40 `ties` seeds before the change.
On the same 300 seeds of `states`, 737 of 11,244 steps aborted before it, and 852 of 10,695 after. Other changes to the commit came between those two builds, so that is an upper bound.

Afterwards, 2,247 of 2,250 fresh seeds from 572000000 passed (`states`, with and without `--heavy`, `ties`, `training`, `lies`, `archive`), and in none did the judge find a replica that kept a wrong state. Two failed on the count of voters. In `ties` 572000058, an owner with bad memory committed a wrong average once its only witness had left.
