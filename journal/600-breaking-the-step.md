# Trying to break the new step

A second reader's attack on the protocol of [530](530-the-new-step.md), before anything was built on it. All times are simulated.

## The problem

The search and the storms passed. But their author had also written the world in which they ran, and that world was kind in ways that are hard to see from inside.
So there were three questions: is the table safe in a worse world, what does one bad volunteer cost if nobody is told, and what does the judge miss?

## What held

`internal/step/chaos_test.go` shares no code with the simulator. Two leaders rule at once, each with a false roster, a stale table and rounds that end with it.
Any message may come again at any time, and trainers answer many tasks in any order. Workers restart, leave, freeze, refuse and draw masks, in rings and with up to three open steps.
Receipts are judged by a real gradient, modulo 2^64, against one process. Then all goes calm, and the open steps must end with the clock stopped.

No cell was counted twice or in only some stages, no fenced sum was committed, no gradient met another forward pass, and nothing stood still.
That was 50,000 seeds on the first version and 20,000 on the last. It caught all eight bugs that were planted for it.

Its first 83 failures were my own: too few turns, and a round that never settled a spared contribution after a takeover. A real round must do that by itself, as the sender no longer reports it.
I had also expected holes in skipping beside a fence, and in replaying from a stale `Oldest`. There were none.

## What broke, and is mended

| Find | Before | After |
| --- | --- | --- |
| A serial used again in a second seat passed for an old result | A commit with a contribution that the guard had refused | The ID has the seat |
| "Deterministic" was fixed for a worker's life, which spans moves | By reading: after a move to a stage with dropout, the gradient of other masks | Each pass says so |
| A backward pass counted though its forward pass was a repeat | Storm seed 115, once the judge looked | The pass is dropped |
| A later step's doom was only in the leader's memory | By reading: a takeover commits a tainted step | It is stored |
| **Shedding went by the believed rate**, so a worker slower than believed never shed | The real job, with one uplink at a quarter: steps of 42.5 s in place of 9.2 | 10.6 s |
| The same, with a trainer 100 times slower, which trickled past the deadline | Steps of 350 to 500 s in place of 6 | Under twice the calm step |
| All of a stage's trainers pause together, as one script makes them | An abort with no fault | They are waited for |
| A trainer pauses with an open sum | The whole pause, and an abort after 60 s | It is fenced |
| One worker of three is out of memory | 41% of every batch was lost | None |
| A cut between two workers. `Awaited` was no evidence: 99.3% await somebody in a calm run | An abort after 60 s | `Shun` |
| A bad parcel was kept and served to the repairer too | By reading: one volunteer aborts every step | Its sender is fenced |
| Retries queued parcels that were still in the uplink | Steps of 30 s in place of 16, or an abort | A twin takes the first one's place |
| A repairer had no window | 71 graphs where a calm step has 10 | It has one, which I did not measure |

The first fixes brought three more, which `volunteers_test.go` now holds:

- The new stall timer fenced healthy workers whose passes take 20 s: 48 fences with no fault, and steps of 430 s where 162 do.
- A worker that had failed with a cell was idle, so it was the quickest taker and its own second witness. Two that were out of memory lost 27% and aborted a step.
- A slow downlink queued nothing, so it was never timed: 31 s, and now 7.

Nearly all of the costs had one cause. **The simulator told the conductor the truth** a second after each slowdown, and no fault slowed a link.

## The judge

It has its own arithmetic for cells, and missed nine of my ten planted bugs, which were all about something else: weights, plans, leaks, windows, dooms, and skips or fences with no cause.
It now finds six of the nine. A lost `Discard` is left to the chaos test and an ignored doom to a unit test. The storms do not notice a window that is ignored.

I also checked one loosening of it. A storm had undone work as fast as it was done, with 83 true absences in one step, so the overdue step was rightly aborted and the judge was wrong.
The first replacement excused any step with 50 fences. With a planted fence loop it passed a run that had no fault and no commit.
The second counts only workers that were really absent, and fails that run.

## The figures

Microbatches a second, with one seed each, after the first fixes. The 640 had 20 steps, and the real job 60.

| | `everyone-640` | `real-job-160` |
| --- | --- | --- |
| Calm | 871 | 54 |
| 1% die in a minute | 812 | 53, with only one death |
| The same with whole trips, before the fixes | 740 | 51 |
| The same with **today's scripts**, before the fixes | **267, and 12 of 23 steps abort** | 52 |
| One line in 20 has half the believed rate | 761 | 48, and 38 before the fixes |

So the gain is borne out, but all of it at 640 comes from second contributions. A switch with every trainer as `Once` leaves that job at today's 31%.
The leader's core took 0.5 to 0.7 s for each step of 48,000 cells, on a loaded machine, and a step had two or three entries.

The model is still kind. Links give their whole rate to every pair, with no loss, relay or time to dial, and a repair makes new pairs. Rounds and rates outlast leaders. A joiner's fetch costs no uplink.
Replicas have equal weights, so it says nothing of look-ahead guesses or lossy codecs.

## What is open

- A worker that lies about its weight aborts every step, and the core names nobody. One that lies about its queue, or sends false but finite parcels, is the conductor's to find.
- A restored run must begin above every entry that a worker has seen, and cannot know that number. An order's version needs the history.
- One hiccup of 4.5 s costs 40 s in all, as a worker's limit is lifted by only 15% a step.
- A calm step of the real job has up to 287 graphs on one trainer. `Stage` keeps only their inputs, but the pseudocode in `local-api.md` would run out of memory.
- Whether a peer can tell a cut from a wait, so as to call `Shun`, is assumed.
