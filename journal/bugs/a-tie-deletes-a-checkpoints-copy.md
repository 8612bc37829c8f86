# A tie deleted a save just as its bytes became the checkpoint

**Fixed.** LOSS

**Found by** the simulator: `states` 610002910, `disks --editions` 703003671.

**How it showed.** A peer gave its state up for a replay, and removed its save 60 ms after the ledger had named the same bytes. One other disk had them.
In the second seed, an archive whose copy had rotted made those bytes again in a replay, and threw them away.

**Cause.** A file that no longer counted as a computation was taken for no copy either.

**Fix.** One of the appointed step keeps its place among a disk's two unnamed states. One that a checkpoint names is shelved.

**Tests.** Both seeds.

**Cost.** None.
