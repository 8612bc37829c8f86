# Parcels on disk

**Problem.** A peer kept about 130 MB of the parcels that it had sent, which is 40 microbatches at true size. A worker of the real job has 125 to 250 in each of two open steps.
So [most real repairs were whole trips](650-the-station-around-the-worker.md).

## The choice

| Option | Against it |
| --- | --- |
| Raise `--memory-mb` | Two steps are up to 2.5 GB, on machines whose trainers need their memory |
| Map a file, and keep slices of that | A slow disk would stop the peer under its lock, and a failing one would end it |
| **A file for each step, written and read beside the peer** | It may wear a disk |

What does not fit in memory goes to a **stash**, which gives the worker a ticket. A file is never synced, and is removed with its step, so the system's cache is in effect memory that it can take back.
Linux writes a page out after 30 s by default, or when memory is short. So with long steps or little memory, a peer writes as much as it sends.
Of a file of 400 MB that lived 16 s, nothing was written here, but this machine waits 600 s. The default, and other systems, were not tried.

The worker's rule is unchanged: a request is answered from a kept parcel, or else by passes. So whatever goes wrong costs passes alone.

| The disk | What happens |
| --- | --- |
| Is full, or at `--disk-mb` | The stash takes only what is beyond 16 vectors, two states and 1 GiB, up to 4 GiB. It empties itself within about a second when that room is needed |
| Damages a parcel | Its checksum, which is in memory, differs |
| Writes slowly | Parcels are refused while 32 MB wait |
| Reads slowly, or stops | Once it is 1 s behind one that could fill half of the uplink, the station gives it up until the next step |

A repair asks for hundreds of parcels at once, so only three for each neighbour are read ahead.

My first version treated a parcel that the stash could not give as lost on its way, and trusted the disk again at once. In the station's tests, a stopped disk then made a repair take 7.3 s, where a whole trip takes 1.9:
each heartbeat's request waited for the disk anew. Now the worker answers the request by passes at once, and that costs at most 1.2 s for each keeper.

## Measured

Real processes, with five stages of two workers at 200 Mbit/s, parcels of true size, overlap, and 60 microbatches for a worker in each step. A worker of the middle stage is killed as it contributes.

| | Without the stash | With it |
| --- | --- | --- |
| Deaths | 3 | 4 |
| The middle stage's work that was done again, in microbatches | 179 | 316 |
| The next stage's | 102 | **0** |
| **Repairs that were local** | **43%** | **100%** |
| All other stages' | 147 | 27, of which the leader had moved 16 before the death |
| From the death to the commit, s | 12.5, 13.8, 10.0 | 12.1, 10.4 |

Two more deaths, in the first stage, cost no other stage a pass. The real job's workers have two to four times as many microbatches, so fewer of its repairs were local.

**No gain in time shows here.** The one worker that is left must take 200 MB through its own line, which is 8 s, and the other stages' passes fit within that.
The machine was shared, and the times of two deaths are left out, as another run had the same cores. [In simulation](532-what-a-death-costs.md), local repair is worth 2 to 4 points of the real job's goodput.

A repairer asks for all its inputs at once, and drops those for which it has no room, which are then sent again. That takes a backlog of about 90, and was not seen.

## Dropout still takes a whole trip

A repairer could seed its generators by the cell. But masks from one seed need not be alike on two kinds of GPU, or in two kernels of attention, so something must show that they were.
[The sketch of the output](740-a-repeated-pass-proves-itself.md) cannot. With two blocks of GPT-2 and 128 tokens, at two depths:

| Dropout | Other masks move the output by | The weights' gradient is then wrong by |
| --- | --- | --- |
| 0.1 | 7 to 8% | 28 to 60% |
| 0.01 | 1.7 to 2.2% | 8 to 11% |

Honest replicas may differ by 2% in 16 bits, and by 10% with overlap. A hash of the masks would be proof, but fused attention never shows them. It is not built.
