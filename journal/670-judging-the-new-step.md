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
| A downlink 50 times slower | [3.17](bugs/a-slow-downlink-holds-a-pipeline-up.md) | 1.31 |
