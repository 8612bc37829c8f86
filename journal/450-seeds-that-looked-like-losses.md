# The seeds that looked like losses, and 25,200 more

[An earlier sweep](449-the-whole-audit-and-a-sweep.md) left eight seeds that could have been losses. Each was traced.

| Seed | What it was |
| --- | --- |
| `custody` 801002917 | [A goodbye on a dead archive's word](bugs/a-dead-archives-word-lets-a-leaver-go.md). Fixed. |
| `archive --target` 801015600 | [A wrong file, written amid a tie](bugs/a-tie-spares-a-lone-members-file.md). Fixed. |
| `states --heavy --target` 801017687 | [A deadlock of the archive's fetches](bugs/a-lost-deposit-keeps-an-archive-from-its-first-state.md). Fixed. |
| `custody --heavy` 801008069, `states --heavy --target` 801017854 | [A last checkpoint that came late, or never](bugs/a-last-checkpoint-misses-its-savers.md). Fixed. |
| `custody --heavy` 714002650 | The simulated peer left before it had read its disk, which a real one does not. It now waits too. |
| `states --heavy --target` 801018416 | [Three unlike saves, and no trainer](bugs/unsaid-ends-leave-no-last-checkpoint.md). Open. |
| `states --heavy --target` 801016760 | [First weights that rotted](bugs/rotten-first-weights-leave-one-machines-word.md). Open. |

Most of that sweep's other failures were probably the judge's. It counted a leaver among the three disks that spare a stage its archive, which was 15 of the 18 failures in 2,880 seeds.

## After the fixes

`scripts/checks/sweep --percent P --seed N states` ran four times. The last two had [the fix of a new trainer's replay](bugs/a-new-trainer-skips-the-replay.md), and only the last [that of replaced first weights](bugs/replaced-first-weights-pass-for-a-way.md).

| Kind | 6,000 from 950000000 | 9,600 from 960000000 | 6,000 from 970000000 | 3,600 from 980000000 |
| --- | --- | --- | --- | --- |
| [A straggler is waited for](bugs/a-straggler-passes-for-a-repair.md), not traced | 4 | 9 | 10 | 5 |
| [A sound peer's upload is dropped](bugs/storms-drop-peers-avoidably.md), not traced | 0 | 0 | 2 | 0 |
| [A peer that was moved, or catches up, is left out](bugs/sound-peers-are-dropped.md), not traced | 0 | 0 | 0 | 2 |
| [Unannounced ends that differ](bugs/unsaid-ends-leave-no-last-checkpoint.md) | 0 | 1 | 1 | 0 |
| [First weights that have given way hide a stall](bugs/replaced-first-weights-pass-for-a-way.md), since fixed | 1 | 1 | 0 | 0 |
| [First weights go with all their holders](bugs/no-archive-keeps-the-first-weights.md) | 0 | 2 | 0 | 0 |
| The judge of voters took late reports for signs of life, since mended | 1 | 1 | 0 | 0 |
| [Others](bugs/seeds-with-states-fail.md) | 2 | 4 | 2 | 2 |
| **All** | **8** | **18** | **15** | **9** |
