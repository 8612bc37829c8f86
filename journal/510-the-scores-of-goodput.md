# The scores of goodput

**The problem.** The next step is to be judged by what a volunteer's fault costs. The lab could not say. It had no frozen trainer and no goodbye in mid-step, its faults mostly hit
peers that rested, and its median step hid stalls. Worse, [its judge was wrong after an abort](bugs/the-judge-reads-a-refused-hand-in.md).

## The scores

All are from the end of step 3 to the end of the last, or of the history if the run got stuck. They come from the trainers' own records of the hand-ins that the receipts name.
Each sums over contributions, so a peer may have several in a step. The rule `counted-twice` still forbids that, until receipts can tell them apart.

| Key | Rule |
| --- | --- |
| `mean_step_s` | That time, over the committed steps. |
| `longest_gap_s` | The longest part of it without a commit of 80% of the microbatches. A commit is when a trainer of every stage has its receipt. |
| `aborted` | The number of steps that did not commit, with those that a stuck run never reached. |
| `redone` | 1 less the counted microbatches over the computed ones, of steps 4 and later. A forward pass is a third, and one that is cut short counts in part. What `graphs` forces is in neither. |
| `slow_share` | The share of the counted microbatches from uplinks of at most `slow_mbit`, which is 20 over the scale. |
| `median_working` | The median of the steps' `working`. As a step opens, a frozen or yielding peer does not count as running, nor a joiner that could not yet have fetched its state twice. One that restarts does. |

- **`redone` is in work, not seconds.** Seconds would take the host's load in, and need a record of each pass to divide a request among several contributions.
- **The scale** is the key `scale`, or `--scale`. Files from before that key must score right too, so without it `real-job-*`, `everyone-*` and `*-tenth` have 10, unless they end in `-true`.
  Guessing from the archive's link was rejected: it fits today's files by accident. The printed line names the rate that it used.

## The faults

- `update_s` holds the trainer's device, after replayed results too. `graphs` is one budget for both open steps, and the first to come are kept.
- `freeze` stops a pass within 0.1 s. The peer is not eligible in any step that it touches.
- After `leave` in the real job, the trainer lives until its peer exits, so that a goodbye can hand in. The power is cut after 30 s. Elsewhere the trainer ends at once, as before.
- `yield` is what a volunteer can do today: a `leave` whose trainer ends after 5 s, and a new start on the same disk. Only `askBack` and `giveAgain` in `rig/stops.go` know that.
- `worker` and `busiest` go by the newest decided step in which anybody finished a microbatch. With overlap the step before is often still open, and half counted.
- `at: upload` chooses its victim as the round opens, and waits for a hand-in with weight. If another fault stops the victim first, it chooses anew.
- With overlap, `at: pipeline` comes while the step before is open, so that is often the one that aborts.
- A fault that finds nobody fails the real job, and is listed in `missed_faults`. Soaks aim at the dead by design, so other runs go on as before.

## One run of `worst-moments-48`

Seed 43, on `03c151da`, whose step is that of `009f696a`. Other work kept the machine's 32 cores 89% busy, but **it was not overloaded**: 146 of 5.2 million packets were late.
All eleven faults found somebody, and no promise was broken.

| | Measured | The aim |
| --- | --- | --- |
| `aborted` | 7 of 33: steps 4, 8, 15, 17, 23, 27 and 31 | 0 |
| `longest_gap_s` | 43.9, which is the freeze of 40 s | 20 |
| `redone` | 32% | 10% |
| `median_working` | 100% | 90% |
| `mean_step_s` | 13.7, where a step without a fault takes about 8 | |
| `tokens_per_s` | 48,000 | |
| `slow_share` | 55% | |

Every round of kills, the leave, the yield and the NaN each cost a step, and the next one's work. The freeze and the pause cost only time.
The lab's printed times agree: 355 s over 26 commits. There was no calm run, so there is no figure of goodput yet.
