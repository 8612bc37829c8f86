# The run's history

## The problem

The page's curve lived in a coordinator's memory. After a restart it had 25 losses of 588 steps, and the ledger's 4,096 receipts a stage last about a day. No receipt had a time, a learning rate or, outside a pipeline, a gradient's norm.

## Where to keep it

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| A file in the archive | A run need not have one, and the page is a coordinator's. |
| A file in each coordinator's folder | It is in no backup, and a new coordinator begins without it. |
| A record in each step's transaction | A million keys, and one more write on the commit's path. |
| A record for each stage and step | Eight stages would take eight times the room. |
| **Pages of 256 steps, settled before each pruning** | It is how the accounts already outlast the receipts. Replicas, backups and restores need nothing new. |

A reader adds the receipts that are in no page yet. It reads the pages last, so that a pruning in between leaves no gap.
A stored run begins with the receipts that it still has. The weight of the steps before those is the first stage's account less those receipts, and so includes any that were given up.

Figures never change. A rewind deletes none, and readers leave out what the receipts' list of rollbacks has given up. That list is walked from the newest, since a rewind can give up an earlier rewind.

## What a million steps cost

Once, on a machine with a load of 200 on 32 cores, with made-up pages in one coordinator:

| | |
| --- | --- |
| Room | 40.0 MB, beside the receipts' 256 MB |
| Reading all, as at a coordinator's start | 0.82 s |
| Reading the last ten, as the page does | 0.5 ms |
| Writing the CSV | 0.98 s |
| A minute's maintenance | 0.94 s |

## The figures

The rate and the weight that is left are the trainers' word, with each hand-in, and the receipt has the members' median. A coordinator cannot compute a schedule, and an edition may change the run's length.

The norm is the one that holders already measure. I guessed that they do so in every step of a training run. The test against one plain process showed none in step 1 of a data-parallel run, as the guard begins with the first receipt. Measuring there would change what the guard and the coding's hardness see in step 1, for one figure, so it stays empty.

Event files are written with `protowire`, since TensorFlow's messages would bring a large dependency for six fields. TensorBoard's own reader is the check.

On the page, the first 4% of the points do not set the scale. At first they were drawn along its top, which looked like a plateau, so now they are left out.

## On real processes

- TensorBoard 2.22's `EventAccumulator` read all seven series of a 68-step run, with the CSV's values. The suite does not repeat that, as it would need TensorBoard.
- That run was then rewound to step 60, and trained to its end again. The history had steps 1 to 60 and 70 to 77, the same 41,328 tokens, and no longer the held-out loss of step 68.
- A run of 7 steps that `009f696a` had stored opened with all 7, without times or rates.
