# The station around the worker

[533](533-wiring-the-step-in.md) planned this. The station no longer routes. It gives a `worker.Worker` its orders, has a trainer do its tasks, and carries its parcels.

## The local API

533 drafted `contribute` and `discard` as tasks. What was built has one new event and one new request.

| Question | Tried on paper | Chosen, and why |
| --- | --- | --- |
| How a sum is handed in | As a task's answer | The event is answered by a request. A request already carries a descriptor, a state, a history and a sketch, and a team already gathers requests |
| A new seat in the same step | `discard`, and go on | The request ends as `stale`, and the trainer asks again. One request is then one seat and one sum. It costs a local round trip in a rare case |
| The average | As the request's last reply, or by `catch_up` | By `result`. With overlap two last replies could come in the wrong order, and `catch_up` may choose to load |
| When to contribute, with overlap | As soon as the cells are counted | Only in the schedule's step. A stage has one round, and a sum that stays open takes repairs without a second upload |

A seat that has only ended does not end its request. The peer cannot tell a fence from a commit until the receipt comes, so it waits for that, or for another seat.

**A script that hands in once** gets its tally when the step is complete. My first version kept one with an empty sum until the decision, as a spare for late repairs.
That hangs any program which drives several peers, and collects all tallies before it hands in. It was free to, so the spare went.
The first version also failed such a script 30 s after its tally. A large model may need longer, and the leader's patience already bounds it.
One order of events is gone: with overlap, the later step's tally no longer comes before the earlier is decided. The documented loop never waited for it.
The `Stage` of that kind passed 106 of its 107 pipeline tests unchanged. The other looked for a NaN among the receipt's drops, where it is now a fence.

## Lost frames

530 has the asker call `Retry` when a neighbour is silent. That is late if the neighbour is busy with other parcels, and harmful if the parcel is only slow:
a sender that has no room to keep it computes it again, and a script that cannot repeat loses its sum.

I considered counting parcels and requests in both directions, and resending on a mismatch. It needs a case for each way in which a receiver may refuse a frame.
Instead **every heartbeat, each 0.7 s, asks again for all that is lacking**, and is marked as a repeat. The sender strikes from it what is still queued, or has left and may not have arrived.
That ends when the asker echoes a note that was written half a second after the last chunk. So a lost parcel costs one to two seconds whatever the cause, and a slow one nothing.
At 0.4 Mbit/s and 1.8 s of round trip, with nothing kept, no parcel is sent twice. With 5% of all frames lost, no seat is fenced.

A neighbour counts as heard only if its echo advances or its chunks come, so both ends notice a cut in one direction. After 10 s the cells behind it are yielded.

## Frozen or slow

Time alone cannot tell them apart, so a trainer may say each second that it is alive.

| The trainer | Its seats fail after |
| --- | --- |
| Says so | 3 s of silence, however long a task takes |
| Does not | Ten times a usual task, and 5 s. A minute if it was never timed |

Both are at least twice its longest recent silence. So one that was wrongly failed, as when a pass holds Python's lock, is failed once and not in every step.
A GPU that hangs under a living heartbeat is left to the leader: its rate falls, and then it is fenced as stalled.

**A seat whose trainer is gone fails only when it needs one.** Failing at once voided uploads that were under way, and dropped the parcels that its neighbours' repairs could use.

## The rate

The old station remembered two tasks, which suited a choice of hop. The leader sheds cells when a rate falls by a third, and `real-job-32` on a loaded machine had 234 yields in 7 calm steps.
A weighted mean by `1 - exp(-took / 2 s)` still lets a hiccup of 0.5 s among tasks of 10 ms count for much. It is now **decayed time over decayed count**, of about 3 s of work, and an overdue task scales it by the same decay.
A hiccup of 30 times a microbatch then moves it by under 30%, and a tenfold slowdown shows as over five times within 6 s. The peer's own pause is not counted.

- An idle trainer's time used to be halved in each step, so a very slow computer stalled steps again and again. Now one is believed to be as quick as it has ever been, after 3, 4, 6, 10 and up to 67 idle steps. One that was never quick is never tried.
- Tasks that it gives up lower its rate by their share, so one that is out of memory is dealt next to nothing.
- **A mistake:** before its first order a peer knew no stage, and reported its computer's rate alone. The first step of `pipeline-links` took 46 s. With no rate reported it takes 17.

## What it costs

On a loaded machine, one run each, with the lab's trainers:

| | `009f696a` | Now |
| --- | --- | --- |
| `pipeline-links`, three steps, s | 16.6, 16.8, 16.5 | 16.6, 16.8, 15.8 |
| The same, a busy peer's memory | 79 MB | 160 MB |
| Six peers, 2,000 microbatches of 4 ms and 16 kB: median step | 5.73 s | 5.68 s |
| The same, a peer's processor time for a microbatch | 0.75 ms | 0.8 ms |

A third of the peer's budget keeps parcels, about 130 MB by default. That is what [532](532-what-a-death-costs.md) found a worker to need at 640, and a tenth of the real job's.
There most repairs are therefore whole trips, which 532 puts at 2 to 4 points of goodput. `--memory-mb` raises it. Keeping them on disk was not tried.

With 2,048 cells a worker, following repeated orders took 60% of the station's time, and is now skipped.

## Goodbyes

The worker yields and contributes at once, and the peer stays until the steps with its cells are decided, for a minute at most. Only then does it tell the round that it leaves.
`swarmweave volunteer` used to interrupt the script first, which would have made each goodbye a repair. It now waits for the same.

## Under faults

With the lab's trainers on a loaded machine, no step aborted or lacked a microbatch, and 1% of the computing was redone.
`worst-moments-12` had longest gaps of 5.0 and 6.0 s in two seeds, and `worst-moments-48` of 14.4 s in one.
That gap was a freeze. The lab stops a trainer's passes and not its heartbeat, so the leader fenced it, after 8 s. Failing it here after 5 s would save three, and would also fail every trainer that evaluates or compiles amid an overlapped step.
