# Months in an hour

**Problem.** Nothing showed that a run outlasts its volunteers, its machines and its software together, or that what it holds stops growing. The longest trial had made some 3,000 steps.

**The soak.** `scripts/checks/audit/run months` has a production pipeline of two stages with overlap, three coordinators, an archive that runs the script, eight volunteers and one trainer of the organiser's.
Each volunteer is replaced ten times, by a goodbye or a loss of power. In the first half each of the organiser's five machines reboots, loses power, loses it with all the others, and is upgraded to the next protocol.
They then keep running, as a restart would hide a leak. A gauge is level if its median over the last quarter is within a tenth of that over the third.

| Built on | Why, or why not |
| --- | --- |
| `lab soak` | Its scenarios have no reboot, second build or export, and its judge keeps the whole history. |
| `scripts/checks/life` | PyTorch's steps are too slow, and it has no machines to switch off. |
| **The audit's machines, trainers and arithmetic** | Chosen. Its books are kept as the steps come, from the trainers' seeds and the receipts' lists of members. |

A step takes 0.2 s, nearly all of it the conductor's ticks. A build with shorter ticks would be quicker, and would not be the product.

## Measured

The first whole run made 20,004 steps in 86 minutes, on a machine at a load of 40 to 250. **No step aborted, and every average, every state and the export were right.**
The longest gap was 18 s, when all five machines were off for 5 s. No other was over 4 s.

| Third quarter, and last | Memory, MB | Disk, MB | Open files |
| --- | --- | --- | --- |
| The leading coordinator | 113, 119 | 98, 98 | 64, 62 |
| A follower | 84, 87 | 101, 101 | 60, 59 |
| The archive | 26, 26 | **63, 74** | 172, 176 |
| The organiser's peer | 21, 21 | **18, 22** | 125, 125 |

**Two disks were not level.** That is mostly the receipts which [a witness keeps](690-witnesses-give-back.md), at 0.8 kB a step for a peer and 1.8 for the archive, up to 16 and 256 MiB. The peer reached its bound near the run's end, and the archive would near step 150,000.
To keep only some thousands of steps would level both, but `recover` would then give back less credit, and see fewer forks. So the product stays, and the soak now holds those receipts to their bound, and the rest of the disk level.
I made that change an hour before this run ended, having seen the growth.

A second whole run, of 1705a371 with the same seed, passed by that rule: 20,002 steps in 83 minutes, no abort, a right export, and a longest gap of 19 s.
Without the receipts, the archive's disk went from 37.4 to 40.3 MB, and the peer's from 6.5 to 7.5, **which only just passes**. Both copy the ledger's records of checkpoints, at a block each, and those reached their bound of 1,024 only in the last third.
The archive's older checkpoints, and an open file for each, also grow, with the logarithm of the run's age.

**A wrong guess.** A first run of 2,000 steps ended with no export, as the archive had missed its audit. The fault was the soak's: an archive starts a script for each stage, and I had stood in for one.
