# The storms of the new step

**Problem.** [The pipeline's step was rebuilt](530-the-new-step.md), with folded contributions, a new pacing and a new coder of activations. A model that wrote none of that checked the promises from outside.

**Method.** That of [the last storms](601-the-storms-of-protocol-10.md), in all 13 modes, on new seeds from 71001 to 72019. Half to all of a pipeline's trainers sent `contributes`, and the rest handed in once.
Each recorded every task with the sum that it went into. The judge folded the listed contributions itself, recomputed each average, and took the microbatches that count from the trainers' records.
Of the pipeline steps, 5,948 had one volunteer's fault at a time, 3,944 two at once, and 2,543 whole storms. Most swarms had four to ten peers, and ran for four minutes. The machine's load was up to 330.

| | `6e25611d` to `8bffccb8` | Repeated on `8ca6a3af` and `d777d15c` |
| --- | --- | --- |
| Swarms | 69 | 18, half with the new pacing |
| Faults | 2,741 | 1,064 |
| Averages recomputed | 24,816, none wrong | 9,237, none wrong |
| Pipeline steps that committed | 9,300 | 3,135 |
| Those that aborted | 158 | 32 |
| Repairs, and hand-ins folded of several | 777 and 490 | 270 and 170 |

## The promises

The numbers are those of [the list](lists/promises.md).

| Promises | Result |
| --- | --- |
| One outcome, the same bytes, the weighted mean of the listed contributions: P1, P2, P18, P19, P35, P36, P173, P174 | Held, in 106,591 replies |
| Each microbatch once, in all stages or none, and half of the batch: P9, P41, P42 | Held. No sum with a NaN or a refused pass counted. |
| Slices, and zero throughput: P3, P4 | Held |
| No two plans mix: P7, P8, P38 | Held |
| No pass on wrong weights counts: P45 | Held, also when the diverged worker and the leader died together |
| The hard end: P22 | Held. 59 of 34,364 rounds passed the deadline itself by over 2 s (P5), as the manual allows for repairs and copies. |
| Disks: P27, P170 | Held as the manual words them. In the 56 commits with too few by the old rule, each member without a copy was `unconfirmed`. |
| The ledger, settled checkpoints and exports: P10, P50 to P52, P69, P71, P130, P171 | Held, also across six `recover`s from three old images, and three `resize`s from five to three and back |
| The bound of coded activations | Held in 68,000 outputs. The manual did not say how the first row is measured, and now does. |
| The pause for steps on wrong weights, which limits the cost of P57 | **Broken:** it named step 83, where the first was 48. That is [mended](623-steps-on-wrong-weights.md#every-step-of-a-replay) |
| One volunteer's fault aborts no step: P6, P12 | **Broken** in the ways below |
| Recovery in a minute: P33 | **Broken** by four editions. Three [waited for a stage of one](bugs/no-peer-moves-to-a-stage-of-one-at-a-halt.md), and in one `status` did not name the cure, which is fixed. |
| Not exercised | Two peers on one computer, PyTorch, a loss of power, backups, upgrades, a growing batch, and stages of over 13 |

## Every abort of a pipeline

| Steps | Cause | One volunteer beside a sound worker? |
| --- | --- | --- |
| 83 | `tainted`: a replica had been made to err | **Yes.** [Open](bugs/one-wrong-update-aborts-a-pipelines-step.md), and in the manual. |
| 77 | Every worker of a stage was struck: 51 as `no worker`, 15 as `round failed`, 11 as `cancelled` | No |
| 15 | `no worker`: those that were left, or their neighbours, hand in only once | At times, as the manual says |
| 6 | `round failed`: an uplink fell to 0.2 Mbit/s or less in a stage of two | **Yes.** [Open](bugs/a-trickle-of-an-uplink-aborts-a-stage-of-two.md). |
| 5 | Several faults left no worker with the step's state, or too few disks | No |
| 3 | `round failed`: without an archive, one disk was left of the two that production needs | Once, as is promised |
| 1 | `no worker`: the end of a wait for the archive fenced all of a stage's workers | **Yes.** Fixed: see below. |

No lone kill, freeze, cut, goodbye, hung pass or NaN aborted a step beside a worker that contributes and a second disk, but for that last one.
In the first column's runs, the longest time between two commits had a median of 1 to 4 s for each kind of fault, and was at most 9 s. A slow link took up to 24 s, and the wait for a second disk 16 s.

**The fix.** A stage that waits for machines holds its contributions. In the tick that ended the wait they were neither held nor taken, so each passed for lost. `TestContributionsThatHaveWaitedForTheArchiveCountOnceItIsBack` has the case.

**Seen and left.** A stage whose last worker refuses its passes aborts three steps a second, and skips their data. A peer that is cut from the coordinators alone is fenced only after 8 s.

## What changed in the checker

Its limits are as they were. New are the fold, contributing trainers with heartbeats and repeatable passes, NaNs and hung passes, faults in turn, coded activations, `recover` and `resize`.
A member of weight 0 need no longer have handed in, as a worker without cells is asked for nothing. A sketch in a `pipeline` or `result` request can now justify a drop as `diverged`. The coding in whole bits is gone, as the manual no longer has its levels.

**It still fails what is wrong.** It caught a binary that folded with equal weights, one that hid `repeat` from trainers, and each of 11 ways of doctoring a record.
The second binary passed its first run, which had one repair. In a longer one, with 12 folds, it counted 35 microbatches twice.

## Wrong guesses

- Passes seemed to rest on the state before an abort. The checker's repeatable outputs were equal on both states, so it took the wrong pass for their maker.
- Two steps had gradients for other outputs, as the checker's trainer was edited while swarms ran. All other such lines were of steps that aborted as `tainted`, or were voided by one.
- The first bound on coded rows took the first row's distance for 0, and failed nearly every output.
- Two swarms stood still as the checker's organiser did not follow the logs to `--recover`.
