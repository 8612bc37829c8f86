# Idling and replanning

## The problem

`few-owners-120` should take 20 s a step, and the model says that its true links allow 19.9. It took 24 to 25, and the model agreed:
the plan in force was a bad one. It had been made from the rehearsal's figures, in which a few uplinks of 20 or 30 Mbit/s stood at
half that. Beside those the difference between 20 and 30 did not matter, so every stage got some of each. One round later the
figures were right, but a replan could move 5% of the peers, downhill. A stage is as slow as its slowest uplink until the *last* of
those has left it, so no single move gained anything, and ten rounds went by without one.

The false assumption was that the first plan is good, and that later ones only have to repair it.

## Replanning

A replan of large stages now has a second start. It makes a fresh plan with a fifth of the effort, and takes back every move that
is not worth its toll, by swapping the mover with the peer most like it. The cap of 5% is gone. In its place:

- Moving everybody costs 6% of a step. That is less for cold connections than against gains that are only noise.
- A mover is missing while it fetches its state. The stages fetch at once, so about the worst one's loss counts, over 20 steps.
- Meanwhile each stage keeps three quarters of its strength. So a large change takes several replans.

A slowdown is believed only after it has lasted: the planner is shown the better of a peer's figures now and 30 to 60 s ago.
Good news counts at once. A pipeline is also surveyed before its first round ends, which is when the figures become good.

Two things that I got wrong, and that the first runs showed:

- **Without the cap, noise moved people.** In `scarce-240` 7 to 68 peers moved at most surveys, for no gain. The cap had been the
  damper. Now a figure must change by 8% before placement hears of it, and moves must gain 3%, where it was 1%.
- **Small stages are brittle.** A plan gave four of the fastest computers a stage of six, and when they slowed down, steps took 38 s where 21.5 would
  do. The toll for uneven stages now holds for pipelines too. It costs `pipeline-640` 0.8 s by the model (35.5 to 36.3), and 1.5 s in one run in made-up time.

## Idling

Whoever computes must upload a whole vector. In `cities-640` the step waits 40 s for a sixth of its peers. A plan may
now *idle* the slowest uplinks: they get no microbatches, so they hand in weight 0, and the others do that work. The step has as many
microbatches as before. They still get every result, hold their stage's state, and may own and relay.

- The planner tries every cutoff on even stages, searches with the most promising one and with the best that idles clearly fewer,
  and takes the cheaper. Idling must gain 1% of a step, and another 1% for each tenth of the peers. At most half of them are idled.
- The slowest uplink that works must be a quarter faster than the usual idled one. At first it need not be, and `scarce-240` idled
  between 0 and 51 peers from one plan to the next: those whose 10 Mbit/s happened to read 9.
- The peer says so in its log and its status, the page in its remark, and `swarmweave plan` and the lab's report list them.
- An idled uplink carries nothing, so it is probed during the round, and again every five minutes. A newcomer is idled with the
  others until it has been through one round.
- If all the others of a stage are gone, its idled peers work after all, in the same step.

Vectors in the simulator are too small for any of this, so its story `idling` idles a third of the peers by chance.

## Overlap was not built

It was [later](93-handing-in-early.md).

A slow uplink could instead work for the start of a step, and upload while the others compute. That would keep some of what idling gives up, which is
a sixth of the compute in `few-owners-120`, or 1 s of a step. It could keep about half of that, since those peers would have to stop halfway.
But no result can leave an owner before the last hand-in, so where the owners are the limit, as in `scarce-240`, it gains little. And it
moves the start of the deadline, which is in the commit core. Those figures are arithmetic, not measurements.

## Results

All on virtual machines of 4 cores, with the peers' disks in memory. No promise was broken, and nobody was omitted. `few-owners-120` and
`scarce-240` had six machines. They need that: one machine of 8 cores was saturated, and between two the tunnel seems to have been.

| | Wanted | Measured |
| --- | --- | --- |
| `slowdown-48`, seeds 11 to 13: the worst step, over a fresh plan's 21.5 s | 1.6 | 1.23, 1.34, 1.30 |
| `sunset-60`, seeds 11 to 13: the worst step over a fresh plan's | 1.6 | **1.62**, 1.34, 1.38 |
| The same, from the third step after the last change | 1.15 | 1.10, **1.16**, 1.13 |
| `few-owners-120`, seeds 201 to 203: undisturbed steps | 20 s | **19.6 to 23.5, 21.6 to 24.7, 20.5 to 23.8** |
| Their slowest stages' waits | 12.5 s | **11.0 to 13.8, 12.7 to 15.0, 11.3 to 14.7** |
| `scarce-240`, seed 201: median stage-round, and median worst stage, over the floor | 1.25, 1.5 | **1.59, 1.64** |
| Its median step | 37 s | **43.4** |

A fresh plan's step is the model's, and calm steps before the changes took 0.97 to 1.13 times that. Seed 203 overloaded its emulator.
Before the toll for uneven stages, and before a stage's strength was counted in holders, the worst steps of four seeds of `sunset-60` were 1.35 to 1.77.

- **`few-owners-120`** waits for the estimates. Some downlinks of 80 to 300 Mbit/s are taken to be full at 20 to 50, and stay so. Idling
  a 20 Mbit/s uplink then seems to gain nothing. Two seeds began to idle after three or four steps, and ended at 19.6 and 20.5 s. The third never did.
  One run of `b812892` on the same machines, with seed 201, had undisturbed steps of 22.7 to 24.7 s. So the gain is small, and not proven by so few runs.
- **`scarce-240`** waits for repairs. A peer dies in most steps, and the owners' uplinks are nearly full even without a second result.
  Idling cannot help, as the idled get results too. Its microbatches also take 16 to 19 s, where the model says 16. It still moved 17 to 84
  peers at five surveys of 35, in a run with no states to fetch.
- **Idling** has run in the lab on `few-owners-120` and on five of the drawn pipelines. Its largest gain is only predicted: `cities-640` from 71.6 to 49.5 s.

## Left

- A peer that leaves politely takes its microbatches with it: about a quarter of each such step in `sunset-60`.
- A fast peer behind NAT still owns nothing, even for members that it could dial.
- A stage that averages in a pipeline may be lent owners whose links are still busy with microbatches. Neither model knows that.
- `pipeline-640` was not run.

## An idled peer that alone is up to date

When the rest of a stage comes back from an absence, its slow peer is idled again at once, although the others must first fetch the results that it alone made. Steps then abort for
want of weight: for 47 s in one of the audit's runs. `75cfa50` let it work on until they had caught up, and **was worse**. It made a result every 2.3 s and needed 3.2 s to upload one copy, so they
never gained, and every new step was on one disk. That failed 7 of 16 runs of the trial, against none of 8 before, and was reverted. The aborts are what lets the others catch up.
They would be fewer if those who fetch the same result shared it among themselves, which is not built.
