# Stricter judges, and 25,536 fresh seeds

**The aim** was 50,000 fresh seeds with states and no failure. **Both were missed:** 125 of 25,536 failed. On `8c754f77`, 53 of them still do. Those that the oldest build's judge misread were not all told again.

## What the judges now ask

| Judge | Now | What it found |
| --- | --- | --- |
| `checkQuorum`, `checkShortfall` | Newcomers have no vote, and stand in only for the silent. An abort no longer ends every vote. | [The dead kept their votes](bugs/the-dead-keep-their-votes-in-a-pipeline.md), as the old judge also said. |
| `checkHold` | Only a key that handed in may be held. | `haste` 640000043, not traced |
| `checkWarrant` | Under three copies, no member that holds the result may have a sound disk, whatever befell it earlier. | Nothing |
| `checkDepositIsThere` | The archive's copy was there within 4 s of the write. | [A bug](bugs/a-dead-archives-deposit-counts.md), but only by reading |
| `noteStall` | In fair weather, no wait for the archive begins in mid-round, or beside three disks. | Nothing |
| `checkAverage` | Any false mean fails. | Nothing, in 150 seeds of `rogues` |
| `violate` | A story goes on after it has only lost time. | [A stall of minutes](bugs/a-link-that-was-slow-stays-slow.md) behind one late step |
| `end` | Trainers end unannounced beside wrong ones and forgers too. | [Most of the failing ends](bugs/unsaid-ends-leave-no-last-checkpoint.md) |
| `--guard` | Any training story can have the guard on, with unequal weights and norms. | Nothing, in 520 seeds |

Three checks were wrong. An abort for too few microbatches was judged as one for too few voters, and has its own check now. A new leader cannot know at once that a voter is dead. A disagreement that is told again is no new doubt.

**A wrong guess:** `checkDepositIsThere` first failed ten seeds, and a fix made nine pass. But all ten were aborted steps, which the judge should have skipped. A scripted test then showed the bug itself.

## Sweeps

The seeds run from 610,000,000, in about the proportions of `scripts/checks/sweep states`. A sixth have `--ahead`, half of those with editions.

| Build | Seeds | Failed |
| --- | --- | --- |
| `61549ea2`, with the old judges | 3,548 | 20 |
| Four drafts of the judges, with their false alarms | 10,702 | 67 |
| `fc5286ab` | 1,568 | 9 |
| `c0c7b137` | 2,738 | 9 |
| `5ef9ea29` | 1,120 | 2 |
| A draft of the next | 2,078 | 10 |
| `3940480d` | 3,782 | 8 |

One had [a wrong digest](bugs/a-changed-digest-commits.md), and one [a lost result](bugs/a-moved-leaver-goes-before-it-is-asked.md). Both are fixed.

## The 53

None has a wrong average or checkpoint. Seeds are given without their leading 6100.

| The judge's complaint | Count | For example | Cause |
| --- | --- | --- | --- |
| The last step has no checkpoint or export | 26 | `states --target` 04138, 17705 | Of 22 that were tried, 3 still fail so if trainers announce their end. There the archive offers an old export, in one after a mishap that it cannot replay. |
| No two whole steps after the faults | 10 | `custody --ahead` 01230, `custody --heavy` 19636, `disks --heavy --ahead --editions` 12844 | Three follow slow uplinks, and five have editions. Most were not traced. |
| A step is late, or pauses for a joiner | 7 | `custody --target --heavy` 23923 | Not traced. |
| A sound peer is left out | 2 | `training --target --heavy` 24019 | Not traced. |
| An abort for too few voters | 2 | `disks --target` 12577 | A dead voter outlasts an abort, or the judge misses a resignation. |
| 4: the archive is passed over | 2 | `states` 08283 | Not traced. |
| 5: one key is believed beside another | 1 | `states --ahead` 22673 | Not traced. |
| 8: a needed file is removed | 1 | `states` 02910 | A peer that was no custodian disowned a save as the same bytes were named. |
| An old file stays | 1 | `states --heavy` 22117 | Not traced. |
| A gradient times -10 counts in a second step | 1 | `rogues --target` 15343 | Not traced. |

## Planted bugs in the suite

The suite plants thirteen, each at 5 to 15 s of a few cores. Two of those had rotted unseen: one no longer compiled, and a second rule for drops hid "a straggler is waited for". The others under `-plant` were not run.
