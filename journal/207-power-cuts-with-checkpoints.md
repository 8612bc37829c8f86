# Power cuts, with checkpoints and an archive

**The question that needs several machines.** Does a real cut lose a receipt, a result or a checkpoint that was confirmed?
A kill on one machine leaves the page cache, and so hides a missing sync.

Other machines make up for a lost file within seconds, which would hide it too. So each machine now hashes its disk before it starts anything, and the archive exports.
The judge asks that each keeper has the last result, that the last settled checkpoint is on three disks after a blackout, and that the archive has what `status` had said.

Seven virtual machines ran `59116e0a`: three with a coordinator, three with three peers each, and one with the archive. Six runs went on side by side for seven minutes, which kept
the coordinators' machines 70 to 80% busy. The cuts struck, in turn: one machine of peers, the archive, one coordinator, all coordinators, all peers, and four times everything.
One blackout came 8 s after the power had returned.

| Run | Commits | Results read | Checkpoint files | Lost | Other violations |
| --- | --- | --- | --- | --- | --- |
| Plain | 645 | 7,760 | | 0 | 0 |
| States | 584 | 7,378 | 42 | 0 | 0 |
| States and a target | 389 | 5,656 | 28 | 0 | 0 |
| A pipeline | 682 | 5,035 | 178 | 0 | **24** |
| With overlap | 1,088 | 6,904 | 278 | 0 | **33** |
| States, on a build that syncs no result or state | 186 | 3,947 | 13 | A result on all three keepers, and one at the archive | It never went on. |

The last row shows that the trial can see a missing sync.

**The violations are all of `true_repeats`**: microbatches of a step that was open in a blackout were dealt two or three times. The ledger does not record how far a step has dealt. A new leader asks
the peers, and here all of them had forgotten, along with their trainers' sums. So the step began afresh. No microbatch counted twice, and every state was right. We left the rule as it is, so the pipelines fail it.

A cut dropped unsynced writes, but any sync on the machine saved all renames. So a folder's missing sync would not show. The archive only stored, and states had 0.4 MB.
