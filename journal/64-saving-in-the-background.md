# Saving in the background

## The problem

At 102M parameters, a save blocked its trainer for 3 to 8 s in every step, where the averaging took 4 to 5. The trainer
wrote the state into memory, and then waited while its peer hashed, copied, synced and read it back. A peer's disk held
three states and 2 GiB of results.

## What the trainer must wait for

A state does not change between two updates, so in principle nothing need be copied before the next gradient. But a script may
merge, cast or delete its model as soon as its last step returns, DiLoCo changes the weights at once, and
[the archive](43-the-archive.md) needs that last state. Nobody has a reason to touch the optimizer's state. So the trainer copies the weights, and a
thread does the rest. The thread then checks [the seal](51-all-that-a-state-holds.md), so that a torn state is never saved, and the next update waits for that check.

`python examples/overhead.py large --samples 2` has three peers, 101M parameters, AdamW, and steps of 5 s, on a busy machine:

| | The trainer waits, of a step |
| --- | --- |
| Copy the weights into new memory | 4.8 to 5.1% |
| **Keep those pages between saves** | 1.6 to 1.8% |

Streaming the state to the peer would need only the weights' memory, and not a whole state's. It was not built, as the next
update would then wait for the disk.

## How rarely

Saving every 16th step fails twice. The results since the last save must be kept, and with AdamW 16 of them weigh five states. And any step may be the run's last.

- A disk needs room for the last state and the one being written. So the results in between may weigh one state, less the result that is on its way.
  That gives every 2nd step for AdamW in float32, every 4th with the bfloat16 codec, and every 16th for adapters.
- In the other steps the peer still asks, with `save_may_wait`. The trainer copies the weights, and drops that copy at its next update. If
  none comes in three steps' time, or the program ends, the save is finished. A client that ignores the flag is as right as before.
  The price: if the last trainers are all killed, the export is up to that many steps behind until somebody replays them.
- States under 256 MiB are treated as before. They cost little, and their steps can come faster than a joiner can name one.

## The disk

With a large state, a peer now deletes a snapshot once three disks have a newer one, and keeps no more old results for others than a
state weighs, unless somebody is behind. Whoever was away for longer is better off with the state.

| Tokens a step | A step | Saving | Memory, in states | The peer's whole folder at its fullest, in states |
| --- | --- | --- | --- | --- |
| 128 | 5.2 s | 1.6 to 1.8% | 1.00 | **3.09 to 3.13** |
| 512 | 8.3 s | 1.0 to 1.1% | 1.00 | 2.67 to 3.00 |

The first row misses the aim of three. Its next round begins before the save has ended, and the 150 MB of parts that do not fit in the peer's memory
come on top of two states and three results. Overlap does the same. Saving in every step and keeping one result fewer would give 2.8, for twice the
writes and less slack for a peer that misses a step.

The simulator's states are small, so it was run by hand with `largeBytes` at 1, and with its judge asking for two old results instead of 64.
Its other rules were unchanged, and found three faults in the first version:

1. **A lone replica that had skipped a step deleted the last right state**, since it vouches for itself (at least 5 seeds of 600). It now waits for a receipt.
2. **The archive was given the same advice**, and deleted the older snapshot that would have mended a damaged one. It no longer economises.
3. **A pipeline rolls back as a whole**, so a stage may need what lies before its own safe step (8 of 2,000 `archive` seeds, against 0).
   So pipelines save as rarely, but keep as much as before. ([No longer](95-three-states.md).)

After that, 799 of 800 fresh seeds of the four stories with states passed, and the same one failed without the change.
The simulator skips saves at random, but does not model `save_may_wait` itself.

## Devices

Weights, optimizer states, gradients and averages go to and from a GPU in pieces of 4M values, through a pinned buffer. Before, a whole tensor was
copied and converted at once, and a load held all the optimizer's state on the host. `test_saving.py` watches every copy on a
fake CUDA device. No real one has been tried, so neither the speed nor the use of the device from a second thread is known.
