# Three states on a pipeline's disks, and the Llama at 1.3B

## The problem

A peer's disk should hold three states' worth. [One stage does](64-saving-in-the-background.md#the-disk), but in a pipeline
with a target we had measured [about eight](81-training-behind-the-labs-links.md#a-llama-in-8-stages), and so the 1.3B Llama did not fit our machine.

| What was kept | Why | Now |
| --- | --- | --- |
| Three decoded results | Nothing said when a trainer had read one. | A request that names a state says so. A decoded result is then gone before the snapshot is written. |
| Two snapshots and 2 GiB of results | Another stage's loss might take this one back. | A rollback goes to the archive's copy of the lost stage. So a pipeline economises as one stage does, on whatever the archive has passed in every stage. |
| The last snapshot that all stages share | An archive needs one whole model. | It is still kept. We first kept it only if an archive answered, but one that has yet to start could roll back to it too. |

## What it costs

The simulator's states are small, so it was run by hand with `largeBytes` at 1, and with its judge asking for two old results. Of 3,000 `archive` seeds, 2 failed
while pipelines kept everything, and 12 once they economised. Those that we read have the volunteers' disks wiped and the archive's files damaged as well.

Nine of the ten new failures said that a stage's state was not kept, and I took them for lost data. But the judge counts files that a fault has destroyed as still there.
So while peers deleted nothing, it could not see a rollback to a step that another stage had lost. With that check left out after a rollback, all nine end well: where a stage lacks that step, it is lost in
its turn, and all go back further. Four of them do that without economy too. But four go further back than they did before, three of them to the first weights.
That is the price: fewer copies, when the volunteers and the archive fail together. The tenth is a stall that the other timing exposed, in which the only copy of a stage is on a
peer that nobody can dial, and that is then placed in another stage.

**My first rule was that no stage economises until every stage's snapshot is safe.** It ended a run of the Llama. One peer died, its stage's
lone replica had nobody to vouch for it, and so all sixteen kept an old snapshot. But that stage's snapshots do not matter to the others: only the archive's reach does.

## At 100M parameters

`python examples/overhead.py large --stages 2 --peers 2 --samples 2` has 101M parameters in each stage, AdamW, and an archive. These are four peers in one run each,
of 6 and 9 measured steps, on a machine with a load of about 100. That made the steps long, and so flatters the share for saving, which was [under 2%](64-saving-in-the-background.md) in steps of 5 s.

| | A step | Saving | Memory, in states | The peer's whole folder at its fullest, in states |
| --- | --- | --- | --- | --- |
| Without a target | 21 s | 1.2 to 1.5% | 1.00 | 2.67 to 3.00 |
| `--target 1s` | 15 s | 1.0 to 1.2% | 1.00 | 3.00 |

There is no room to spare. While somebody catches up, or the archive lags, a disk holds more.

## The Llama

`scripts/checks/llama.py` trained 1,345,423,360 parameters in 8 stages of 2 replicas, behind uplinks of 40 to 300 Mbit/s on three continents, with a target of 15 s and
8 microbatches of 128 tokens. **The optimizer is Adafactor, and the archive started only after the last step.** With AdamW, two snapshots on every peer would alone take 65 GB,
and we had 40 for everything. An archive that ran all along would have added about 20. The run's disks held 36 GB at their fullest, and the first weights' file was in memory.

All ten steps committed. `flat-0` was killed in step 4, and `late-0` joined and counted from step 5. The held-out loss fell from 10.58 to 5.67.
The export was made after all volunteers' folders were deleted. It loads in `transformers`, and has the bytes of every surviving replica.

| Peer | Stage | Trainer | Peer | Disk | A state | Ready after, s | Steps | A step, s | Bits | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fibre-0 | 0 | 4.44 | 0.32 | 3.51 | 0.87 | 239 | 10 | 115 | 8.0 | 353 |
| fibre-4 | 0 | 4.43 | 0.38 | 3.51 | 0.87 | 241 | 10 | 114 | 8.0 | 327 |
| fibre-2 | 1 | 3.23 | 0.32 | 2.45 | 0.61 | 239 | 10 | 112 | 8.0 | 316 |
| fibre-3 | 1 | 3.21 | 0.34 | 2.45 | 0.61 | 241 | 10 | 113 | 8.0 | 316 |
| cable-2 | 2 | 3.21 | 0.03 | 1.84 | 0.61 | 237 | 10 | 112 | 3.0 | 331 |
| flat-3 | 2 | 3.20 | 0.24 | 1.84 | 0.61 | 240 | 10 | 113 | 6.0 | 312 |
| cable-3 | 3 | 3.21 | 0.13 | 2.37 | 0.61 | 229 | 10 | 112 | 3.1 | 386 |
| flat-0 | 3 | 3.20 | 0.23 | 1.45 | 0.61 | 234 | 3 | 112 | 6.0 | 163 |
| flat-2 | 3 | 4.06 | 0.32 | 2.60 | 0.81 | 241 | 9 | 111 | 6.0 | 314 |
| cable-0 | 4 | 3.20 | 0.03 | 1.84 | 0.61 | 241 | 10 | 115 | 3.1 | 315 |
| flat-1 | 4 | 3.21 | 0.25 | 1.84 | 0.61 | 241 | 10 | 112 | 6.0 | 323 |
| cable-1 | 5 | 3.22 | 0.03 | 1.84 | 0.61 | 234 | 10 | 114 | 3.2 | 326 |
| flat-5 | 5 | 3.19 | 0.27 | 1.84 | 0.61 | 231 | 10 | 114 | 6.0 | 317 |
| fibre-5 | 6 | 4.07 | 0.43 | 2.76 | 0.81 | 235 | 10 | 112 | 6.2 | 410 |
| late-0 | 6 | 4.10 | 0.41 | 2.65 | 0.81 | 192 | 6 | 104 | 8.0 | 202 |
| fibre-1 | 7 | 3.61 | 0.23 | 2.02 | 0.67 | 238 | 10 | 114 | 7.0 | 326 |
| flat-4 | 7 | 3.59 | 0.24 | 2.02 | 0.67 | 234 | 10 | 114 | 7.0 | 316 |

Sizes are peaks, in GB. Memory is without mapped files. **The times say little**: other work kept the machine's 32 cores at a load of 100 to 160, each trainer used a fifth of a core,
and 1.1% of the lab's packets were late. Of a step, the microbatches took 80 to 155 s, and the rounds 5 to 28 s, with a median of 13. In an earlier run at a load of about 70, most steps took 55 to 65 s.

**A disk holds 3.0 to 4.0 states here, which is more than three.** Adafactor's state is hardly more than the weights, so one decoded result weighs a whole state, and a coded one up to a quarter.
And every stage keeps its results while any stage has too few snapshots, as one had after the kill.

It was the fourth attempt. Our own watchdog ended the others: once as other work took the machine's memory, once for the rule above, and once after all ten steps, when the archive had started before the
last saves and so fetched two models. Those runs also showed:

- **A leaving peer gave up on the archive after a minute**, although that was busy with an older state of its stage. It now waits while the archive takes any.
- **A death and a join cause needless moves.** The planner refilled the victim's stage from another stage of two, seconds before the newcomer came. So `flat-2` fetched
  a state and missed a step, and stage 3 had one replica for two steps. In the third run the same led to three moves.
- Adafactor's rate of 0.01 had served at 369M. At this size the loss was back at 10.1 in step 3, so it is now 0.002.
