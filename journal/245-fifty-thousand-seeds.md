# Fifty thousand seeds with states

**The aim** was 50,000 fresh seeds with states and no failure. **It was missed:** 22 of 53,394 failed, where 10 of 14,000 had on an earlier build.
With overlap or editions, 26 of 10,290 more did.

## Sweeps

The stories are in the proportions of `scripts/checks/sweep states`.

| Build | Flags | From seed | Seeds | Failed |
| --- | --- | --- | --- | --- |
| `a525af99` | none, `--heavy`, `--target`, or both | 510,000,000 | 8,098 | 0 |
| `dac5d72f` | the same | 530,000,000 | 39,798 | 17 |
| `28a88aea`, with the two fixes below | the same | 540,000,000 | 5,498 | 5 |
| `a525af99` | `--ahead`, `--editions` or both, and half `--heavy` | 520,000,000 | 10,290 | 26 |

The five on `28a88aea` also fail without its fix of the replica. Before these sweeps, `13662834` ended five needless pauses, and `a44972db` corrected four judges, which had a second reading.

## Fixed

- **A wrong state**, in `states --heavy --ahead --editions` 520006308: [a restart brought back a state that had been given up](bugs/a-restart-brings-a-wrong-save-back.md).
- A false alarm of invariant 1, in `training --editions` 520010767. The simulated peer counted an input whose trainer had been replaced amid its inspection. The real one drops that (`TestAnInputCountsOnlyIfItsTrainerIsThereOnceItIsRead`), and now both do.

## The other 46

[They are open](bugs/seeds-with-states-fail.md). In none does the judge find a wrong average or checkpoint, or a committed step lost. It ends a story at the first broken promise, so what would follow was not judged.
A cause is from reading the trace, and no fix has confirmed it.

| The judge's complaint | Count | Seeds | Cause |
| --- | --- | --- | --- |
| 6: a replica keeps a wrong state | 1 | 530000537 | Faults left nobody able to give a stage's first weights, before any checkpoint. One of two replicas then had a mishap that no sketch shows. Neither can replay, so they disagree for good, **both train on**, and nothing is written. |
| 8: a file is removed that only two other disks have | 2 | 530014086 | A peer that had been dropped from the step removed its result. |
| | | 540003358 | A custodian that was replaced while it heard nothing removed a checkpoint that it had just taken. |
| 3: a new checkpoint is one disk short | 4 | 530017371 | After a tie, the checker dropped a save that it had reported. |
| | | 530021789 | The archive's disk damaged the file, in what the judge takes for fair weather. |
| | | 520001659, 520004059 | Not found. |
| 5: one key's checkpoint, though another had trained beside it | 3 | 530029703 | The other had been moved to another stage 30 s before. |
| | | 530026315, 520002143 | Not found. |
| 4: the archive computes only once | 1 | 520006211 | It could not replay. |
| 9: a needless pause | 1 | 540004510 | The archive had a mishap in the replay that was to rule one out. |
| The last step has no checkpoint | 7 | 520003851, 520008382, 520011362, 520012316, 520012358 | A lone member of a large state was replaying, and the run's last step aborted. That seems to cancel its save of the step before, and its trainer had ended when it was asked. |
| | | 520005347, 520005826 | With all volunteers dead, the archive was still fetching first weights for its second computation after 30 s. |
| A peer sends a frame under an older plan | 2 | 520001550, 520005823 | Not found. Both have overlap, and follow aborted steps. |
| An old file stays | 1 | 530034940 | Not traced. |
| A step is 0.01 to 3.4 s late | 6 | 530010581, 530036716, 540001202, 540002084, 540004389, 520012325 | Not traced. |
| A sound peer is left out | 11 | 530011480, 530011576, 530012287, 530028322, 520004538, 520005652 | It was still catching up. Why was not found. |
| | | 530011888, 520000870, 520005364, 520007856, 520012380 | It missed the deadline. Not traced. |
| No two steps in a row have every peer, 90 s or more after the faults | 7 | 530000712 | A forger had the only state, and trained alone. |
| | | 530000138, 530024768, 520002185, 520003751, 520006584, 520011248 | Not found. In 520003751 nothing happens at all, so it may be for good. |

## Planted breaks

On `380bdeaa`, 24 of the 25 in `TestPlantedCheckpointBugs` were caught against their own promises within 203 seeds, with at least one for each invariant.
"A forger's sketch goes into the record" had not been caught by seed 450, which fails without it: beside a forger, a pipeline gets no checkpoint in 90 s. So that subtest fails under `-plant`. From 451 on, the first to fail was 752, whose last step gets no checkpoint, also without the break.

## The size of it

`internal/checkpoint` and the packages below it have 1,606 branches on `28a88aea`, against an aim of 900. **That is missed too**, and no rule was deleted.

| registrar | replica | shelf | archiver | recipe | alarm | the rest |
| --- | --- | --- | --- | --- | --- | --- |
| 565 | 426 | 170 | 153 | 142 | 56 | 94 |

The conductor's four files on states have 130 more. Many rules answer a seed that fails once in thousands, so to show that one is spare takes a sweep of this size, and a build that passes it.
