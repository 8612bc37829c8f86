# Training behind the lab's links

## The problem

[A global batch](67-a-global-batch.md) had been shown only with sleeps on loopback, never against hivemind, and never by
its loss. [Pipelines of Hugging Face models](70-hugging-face-pipelines.md) had not been run on shaped links, or with a target.

## The race

`scripts/benchmarks/training-race/run.py` trains the examples' language model, with 1.3M parameters, on `scenarios/unequal-8.yaml`:
eight peers on three continents, with uplinks of 10 to 300 Mbit/s. The gradients are real. Each batch is then held to
0.1 to 1 s, so that this machine's processors do not matter. The swarm computes its 320 samples in 4.3 s, and the slowest
uplinks need 4.4 s for a gradient. Both systems get the same loop, first weights, data and float32. A separate process
judges each model on held-out text. The clock starts once all peers are connected.

[A later race](96-looking-ahead.md), in which overlap wins, has the plot and the raw figures.

| | Seconds to a loss of 2.9 | Steps | A step, s | Of the summed compute, used |
| --- | --- | --- | --- | --- |
| **Swarmweave** | **66, 70, 73** | 8, 9, 9 | 7.5 to 7.7 | 57, 57, 58% |
| Swarmweave with overlap | 122, 122, 139 | 23, 23, 25 | 5.0 | **95, 94, 94%** |
| hivemind 1.1.12 | 119, 106, 106 | 11, 10, 10 | 10.5 to 10.9 | 41, 42, 42% |
| hivemind with overlap | not reached in 3 minutes: 3.4, 4.0, 3.4 | | 20 to 25 | 52, 41, 48% |

Steps and compute are counted after the third step. For Swarmweave, "used" is what the receipts count. hivemind does not say,
so it is credited with every batch that it computed.
The machine was busy (a load of 6 to 45 on 32 cores, and over 100 in the last run of hivemind with overlap), but at most 0.06% of the packets were late. The systems were meant to take
turns. A wrong vector length spoilt our first runs, so ours came half an hour after hivemind's.

**Overlap uses 94% of the compute, and loses the race.** We had taken the one figure for a measure of the other. So early in
training, a gradient that is one step old costs far more than the time that it saves. These are held-out losses after 30
steps in one process, of one run each. The batch was 64, but 96 in the second row.

| The gradient is | AdamW's rate and first beta | Loss |
| --- | --- | --- |
| fresh | 3e-3, 0.9 | 2.57 |
| a step old | 2e-3, 0.9; or 1e-3, 0.9 | 3.07; 3.05 |
| a step old | 1e-3, 0.5; or **1e-3, 0** | 2.95; 2.91 |
| a step old, but taken at the weights plus their last change | 2e-3, 0.9 | 2.75 |

The race uses the first row without overlap, and the bold one with it, for both systems. The last row is the better design,
and is not built: the model would hold weights that are not the run's between updates, as with local steps. Whether the gap
closes later in a run, when a step changes less, was not measured.

### What hivemind was given

It was told each peer's true uplink and the size of the group, polls its progress twice a second or so, has BBR, and does not
average the weights as well as the gradients. Single short runs chose the rest:

| Looks for a group for | Aggregates from an uplink of | A step |
| --- | --- | --- |
| 3 s | any | 13.8 s |
| **2 s** | **200 Mbit/s** | 11.4 s |
| 1 s | 100 Mbit/s | its groups fall apart |

With those, all its rounds had all eight peers. It stops computing once the batch is full, and then everybody waits 5.5 s or more
for the slowest upload. Here the fast links compute on while the slow ones upload, which is most of the difference.

**We found no settings with which its overlap was steady.** With the same batch, the search for the next group ran into the
round before. Batches of 540 and 720 did better, and 720 is in the table, but groups still split, and peers then fetched the
state over their slow links. Somebody who knows it better may do better. Its steps would still be twice as long as ours.

### What the race mended

- **The first step took 22 s, for 1,202 samples.** Nobody knew the swarm's speed, so all gathered until one had the whole batch
  alone. That rule protects those who know when a step is due from a newcomer, and in the first step nobody knows. It now
  ends when the fastest has an equal share: 8 s, and 160 samples.
- **With overlap, the slowest trainer did set the time.** It noticed a result only after its batch of 1 s, and it has one of the
  slowest uplinks. It handed in up to 0.85 s after the fast trainer on the same kind of link, and a step took 5.4 s. A peer now
  waits for a result that is expected during its next batch, if its hand-in would be due before that batch's end. My first
  version waited only until the expected time, and was still late in 4 steps of 13. Now it is at most 0.16 s late in 62 steps,
  and a step takes 5.0 s. The price is a sixth of the slowest peers' compute, and about 3% of the swarm's.
  Handing in from a thread would cost nothing, but a hand-in names the state after the update, and that would come in mid-batch.

The second step still overshoots, with 400 to 1,300 samples. From the fourth on, a batch is within 4% of its target. With overlap it
is about 9% above, as the round is a little longer than the computing.

## A Llama in 8 stages

`scripts/checks/llama.py` runs 16 volunteers with uplinks of 40 to 300 Mbit/s, an archive and a target, behind the lab's links. One
volunteer is killed in step 4, and another joins. **It was [only later](95-three-states.md) run at 1.3B parameters.** By the figures below that needed
about 60 GB of memory and 110 GB of disk on one machine, and ours had 43 GB of disk.

It was run once with `--width 1024 --target 5s`: 369M parameters, Adafactor, and 8 microbatches of 128 tokens. All ten steps
committed, most in 17 to 19 s, of which the microbatches took 14. The held-out loss fell from 10.67 to 4.73. The export loaded in
`transformers` after all volunteers' folders were deleted, and has the bytes of every surviving replica. The archive held 3.0 GB.

| Peer | Stage | Trainer, GB | Peer, GB | Disk, GB | Ready after, s | Steps | A step, s | Bits | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fibre-0 | 0 | 1.83 | 0.16 | 2.42 | 51 | 10 | 18 | 8.0 | 69 |
| fibre-1 | 0 | 1.88 | 0.30 | 2.42 | 51 | 10 | 18 | 8.0 | 71 |
| fibre-3 | 1 | 1.23 | 0.20 | 1.30 | 51 | 10 | 18 | 32.0 | 64 |
| fibre-5 | 1 | 1.20 | 0.19 | 1.30 | 50 | 10 | 18 | 32.0 | 63 |
| flat-0 | 2 | 1.20 | 0.07 | 0.98 | 50 | 3 | 18 | 8.0 | 41 |
| flat-5 | 2 | 1.21 | 0.08 | 1.21 | 50 | 10 | 18 | 8.0 | 66 |
| late-0 | 2 | 1.20 | 0.11 | 1.20 | 28 | 6 | 17 | 8.0 | 40 |
| cable-0 | 3 | 1.22 | 0.02 | 1.19 | 49 | 10 | 18 | 3.6 | 59 |
| flat-2 | 3 | 1.20 | 0.10 | 1.19 | 50 | 10 | 18 | 7.0 | 67 |
| cable-2 | 4 | 1.21 | 0.03 | 1.19 | 49 | 10 | 18 | 3.4 | 65 |
| flat-1 | 4 | 1.21 | 0.10 | 1.19 | 50 | 10 | 18 | 7.0 | 64 |
| cable-3 | 5 | 1.44 | 0.03 | 1.55 | 50 | 10 | 18 | 2.6 | 79 |
| flat-4 | 5 | 1.44 | 0.12 | 1.55 | 50 | 10 | 18 | 6.0 | 74 |
| cable-1 | 6 | 1.45 | 0.03 | 1.55 | 49 | 10 | 18 | 2.6 | 75 |
| flat-3 | 6 | 1.43 | 0.11 | 1.55 | 50 | 10 | 18 | 6.0 | 71 |
| fibre-2 | 7 | 1.45 | 0.15 | 1.53 | 51 | 10 | 18 | 8.0 | 71 |
| fibre-4 | 7 | 1.45 | 0.17 | 1.53 | 51 | 10 | 18 | 8.0 | 65 |

Memory is at its peak, without mapped files, and 0.5 GB of a trainer's is torch's own. The latecomer came 10 s after the kill, when the
victim still had its seat. So it became the third replica of another stage, whose round waited 16 s for it, and was moved a step later.
That is [the known fault](68-the-organisers-controls.md), and is not mended. A peer's disk holds about eight of its stage's states,
since a pipeline keeps more than a single stage does, and Adafactor's state is hardly larger than one result.
