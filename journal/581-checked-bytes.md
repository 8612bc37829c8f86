# 581. Only checked bytes reach a trainer

**Problem.** A reply named a file on the peer's disk. [A trainer that took no sum](bugs/an-unchecked-result-can-be-damaged.md) could read damage, and no trainer could check a state or the organiser's weights after the reply.
The bug's file called this impossible to fix. That was wrong: only a *disk* has to be kept out of the last leg.

**The rule.** Whoever is the last to read the disk checks. A request with `"checks": true` gets the file on disk, and a sum, which states now have too.
Any other gets a sealed memory file, filled with the chunks that have just passed their hashes. Where that cannot be given, the request is refused before anything counts.

| Way | Reply, s | Trainer's read, s | Peer's processor, s | Copies besides the stored one |
| --- | --- | --- | --- | --- |
| Lossless, the trainer checks | 0.06 | 0.27 to 0.29 | 0.21 to 0.23 | none |
| Lossless, sealed | 0.35 to 0.37 | 0.15 to 0.23 | 1.32 to 1.34 | one, in memory |
| Coded, the trainer checks | 0.20 to 0.21 | 0.26 | 0.77 to 0.80 | one, on disk |
| Coded, sealed | 0.33 to 0.38 | 0.17 to 0.20 | 1.27 to 1.38 | one, in memory |
| Coded, into the trainer's own memory (`output`) | 0.19 to 0.20 | 0.12 to 0.14 | 0.75 to 0.78 | none |

That is 650 MB, three times each in turn, on 32 cores with a load of 22, so the figures are rough. Fresh pages are most of the sealed way's cost. Python's sum of a state of that size takes 0.26 s.
The Python package checks, so its results cost what they did, and the way with the fewest copies is also a safe one.

| Option | Verdict |
| --- | --- |
| Send the descriptor, or the bytes, with the reply | Safe anywhere, but no existing program would receive them. |
| A file in `/dev/shm` | It outlives a killed peer, cannot be sealed, and Docker gives it 64 MB. |
| A named pipe in the folder | It works in containers, but cannot be mapped or sought in. |
| **`/proc/PID/fd/N`** | Chosen. Programs open it as they did the file. It ends with the peer, and they already had to ask again for a file that is gone. |
| A sealed copy of every state, for Python too | A whole 1.3B model with Adam would take 16 GB of memory at each load. |

- **A descriptor's number is used again**, so a slow trainer would have found the next step's result under the last one's name. Copies go round the upper half of the numbers, from a random start.
- **In another container the name means another process.** The peer compares the caller's PID and user namespaces with its own, and refuses if they differ, as it does on macOS and Windows.
- **An `output` on a disk** is refused too, unless the trainer checks. To ignore it would leave a program reading its own gradient as the average.
- Python sums a state after the load, and also if the load has raised, since a damaged header would otherwise end the trainer. The organiser's weights are summed as they arrive, before they touch the disk.

**What a client's sum does not see.** Values that change places within 4 KB, and a read that is wrong once, is evicted from the cache, and is right when it is summed. The wrappers sum large float32 gradients where they land, and a state's sketch is compared at the next hand-in.
