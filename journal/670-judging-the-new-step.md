# Judging the new step

[530](530-the-new-step.md) lets a peer contribute several times, and [its peer folds those](640-folding-contributions.md) into one hand-in. All three judges assumed one hand-in for each peer and step, and a round whose clock starts at the first.

## What counts

Each judge folds the trainers' own vectors with its own arithmetic, and takes the microbatches from the trainers' own records.

| Judge | Finds a member's contributions by | Its trainers |
| --- | --- | --- |
| `lab run` | The serials in the receipt. A wrong list gives a wrong digest | Contribute, or by an entry's `trainer` hand in `once` or have `dropout`. Release 0.2.0 gets only the first kind |
| `lab sim` | What the peer has taken, without the receipt. The receipt's cells are then held against that | All contribute in five seeds of eight. In the others some or all hand in once, and half of those take no repeats |
| The audit | The serials | Contribute in four swarms. The other pipelines keep the scripts of 0.2.0, unchanged |

I first folded by request, as the local API calls a request one seat. That was wrong: a trainer that restarts after its contribution inherits the seat, and its repair is folded into what its predecessor made.

**Dropout.** A parcel carries a number that stands for all masks so far, and a gradient that of its activation. So a trainer can tell, without traces, that it was given the gradient of another forward pass.

## The clock

A stage's round now starts when its contributions first have every microbatch. The lab finds that moment from the trainers' records, and the simulator from the reports that the leader has heard and the ledger's fences.
A later contribution is a repair. It may pass the deadline, and not the hard end.

The simulator used to see each stage's verdict before the receipts. Those no longer leave the conductor, so a pipeline's round is held to its limits from when the last stage's clock has started. A trainer cannot tell the difference, as it gets nothing sooner.

A step is no longer opened while some stage has no trainer, where it used to abort at each deadline. The judge excuses that wait only while the stage truly has none, and a plan must still end it.

## One bad volunteer

`lab step` had a model of the conductor and one of the peer around the real cores, and its tests held a bad volunteer to 1.6, 2 or 3 times a calm step. The real shells now run in `lab sim`, so that model is deleted: `e0eee717` has it.
Its tests are ported, with the same limits, onto three stages of four. The figures are simulated, in times the calm step. Without the volunteer it would be 1.33.

| One worker has | With overlap | Without |
| --- | --- | --- |
| A trainer 4, or 100, times slower | 1.18, 1.42 | 1.12, 1.33 |
| An uplink 4, or 10, times slower | 1.18, 1.65 | 1.36, 1.49 |
| No memory, NaNs, or calls all inputs bad | 1.27 to 1.29 | 1.20 |
| A cut from two neighbours | 1.37 | 1.93 |
| A downlink 50 times slower | [3.17, and later 1.34](bugs/a-slow-downlink-holds-a-pipeline-up.md) | 1.31 |

## The sweep

The same 1,900 seeds from 6700000 ran on `825b2425` and on `fa882e51`, with `--ahead`: 1,000 of `training`, 500 of `ring`, 300 of `hangs` and 100 of `exodus`. These are the steps of their pipelines.
The stories are cruel: many stages have one worker, whole stages hang, and in three seeds of eight some scripts hand in only once.

| | Dealer | New step |
| --- | --- | --- |
| Committed | 18,058 | 19,961 |
| Aborted | 2,001 (10.0%) | 979 (4.7%) |
| The stages counted different microbatches, or too few | 559 | 0 |
| No microbatch counted, or too many peers were dropped | 998 | |
| `no worker` | | 437 |
| `overdue` | | 53 |
| `refused twice` | | 2 |
| `tainted`: a worker had other weights | 195 | 218 |
| `cancelled`, mostly to make way for a plan | 117 | 202 |
| `round failed`, as for want of a second disk | 132 | 67 |
| Seeds that fail | 4 | 43, and 32 after the fixes below |

The dealer's aborts are sorted by their words. **More seeds fail than did**: 25 of the 32 are of `hangs`, and [all are listed or described](bugs/a-stage-of-hung-trainers-holds-a-step-up.md). None has a wrong result or state.

The story `churn` kills, freezes and restarts workers while each stage keeps most, and allows no abort and no lost microbatch.
On `8ca6a3af`, 893 seeds from 6710000 committed 24,009 steps, 2,990 of them after a repair, and aborted one. Two seeds fail, as a sound worker is fenced.

The sweeps found these, which are mended:

| Seed | What happened | Cure |
| --- | --- | --- |
| `ring --noise --large` 7037 | Scripts that repeat no pass failed one another 53 times in one step, as each was seated again | No seat after three failures |
| `ties --noise --ahead` 3298 | A stage's only trainer waited for a step's end, on the state from before an abort, and the step for it | Such a wait is heard |
| `hangs --ahead` 6700020, 6700175 | A step that could not open waited for ever for hung trainers, while a plan with new ones began at the next | It is cancelled after a deadline |
| `training --ahead` 6700449 | The judge took tasks that overtook their schedule for a mix of plans | It holds them to the ledger's plan |
| `ring --ahead` 6700227 | The judge panicked, as it did with the dealer | |

Eleven bugs are planted in the new shells, and `churn` catches each. The lab's checker finds nine lies that are planted in the record of a repair.

## The audit

Twelve swarms with pipelines ran once each, on a machine with a load of 100 to 300, and `drafts-guests` beside them. Only `archive` failed, and that was the audit's error:
an archive that has lost its disk has a new key, and `status` now warns of the old one. The trial now allows that one warning, and passes.

## Naming a frozen trainer

The lab's `freeze` stops a trainer's work and not its heartbeat, as a hung GPU does. With eight real peers, steps of 3.5 s and a deadline of 60 s, the page named two such trainers after 8.3 s and 14.2 s.
So ten seconds are not always kept: a peer is named when it is fenced, and one that beats is fenced only by the pace of its step.
