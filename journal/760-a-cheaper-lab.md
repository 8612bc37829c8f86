# A cheaper lab, and why it was late

**Problem.** `everyone-160` had never run on one machine without overload, and [both runs of 640](626-the-new-step-at-640.md) had 2% of their packets late on 30 machines.
I expected that something took too much processor time. **That guess was wrong.**

## Where the time goes

Sixty of that scenario's peers, with as many microbatches each, took 4.8 of 12 cores. 0.04% of the packets were late.

| | Cores | Its largest parts |
| --- | --- | --- |
| Peers | 2.72 | Coding activations 0.55, coding vectors 0.37, system calls 0.55, Go's scheduler and monitor 0.48. Notes, heartbeats and garbage were not among the largest ninety functions |
| Emulator | 0.80 | The kernel's TCP and copies 0.55 |
| The lab's trainers | 0.70 | Making and checking activations 0.29 |
| Coordinators and archive | 0.56 | |

The machines of the runs of 640 were a third busy. [Their hosts had withheld 15% of their cores](591-where-the-time-goes.md), and the late packets were those of the worst machines.
An emulator's thread sleeps for most of each half millisecond. If the host leaves its core asleep, the guest cannot move it, and all packets of its hosts are late.

## What changed

**Any thread takes the turn of a worker that has had none for 1.5 ms.** Only a stall amid a turn still makes packets late.
For a trial, each of eight cores was taken away for 5 to 25 ms at a time, 15% in all, with the threads pinned. Late packets fell from 35% and 27% to 1.0% and 1.9%, for the same 0.3 cores.

The peers are still held up by such a host, and late packets no longer show that. So the report now gives the share that was withheld.

**Activations are made and checked 6.4 times as fast.** At true size that had cost a trainer 56 ms for each microbatch, where the fastest has 17 for its passes, so `real-job-32-true` measured the lab.
A row is now a window on one shuffled table of normal values, and three AVX2 loops do the rest. Every value is still checked, and the coder takes the same bits to within 0.01.
A large gradient is written on four cores, which took a worker's wait for its own hand-in from 1.0 s to 0.3.

**A run no longer ends by waiting a deadline for resting trainers**, whose `catch_up` never returns. That was 60 s of each.

## Measured

One run each on a machine of 32 cores that ran nothing else. The newer build has other changes to the product too, so the steps' times are not the lab's gain.

| | `3a963ff8` | `15c2b284` |
| --- | --- | --- |
| `everyone-160` with its churn: steps run | 5 | 15, with the death of 5% |
| The host's wait for cores, in cores | 4.3 | 2.7 |
| Busy, with that | 60% | 58% |
| **Late packets** | **4.1%** | **0.15%**, and 0.7% in the worst step |
| Nine peers of `real-job-32-true` in three stages: late packets | 0.8% | none |
| A worker computes, in a step | 6.8 s | 3.9 s |
| Mean step | 9.9 s | 8.7 s |

## Left as it is

- **The judge** takes about three minutes of a core for a step of `real-job-32-true`. Its profile is flat, and its plainness is its worth. `lab run --unjudged` leaves it to another machine.
- A peer's monitor thread takes 7% of its time, and choosing the shape of a small parcel's code 4%. Neither would change whether a run is overloaded.
- Threads that serve the tunnels between machines have no stand-ins. The change has not run on several machines.
