# Two old disks of three can lose confirmed receipts

**Assumed.** LOSS: only with two images of whole disks at once, which is beyond [what is assumed](../../docs/promises.md)

**How it shows.** Steps are confirmed on two coordinators while the third is down. Both are put back from images. All three then go on without those steps, until a peer that saw one [stops the run](lone-old-disk-carries-on.md).
In production they [first wait for every archive](../541-the-archive-is-a-witness.md), which stops them if it saw the steps. [The argument](../541-the-archive-is-a-witness.md#what-is-impossible) says why no more can be done.

**Found by** the authors of [the ledger](../06-the-ledger.md), by reading.

**What is fixed.** Two empty or damaged disks show, and so do two [copies of a folder's files](a-copied-folder-passes-for-the-original.md). All then wait for the organiser.

**No fix is possible** for the rest, as long as three coordinators are to survive the loss of one. A receipt must then be confirmed on two disks. If both go back, it is on no coordinator's disk, and all three are exactly as in a run
in which it was never written. Peers that saw the step can show the loss, but not undo it.

That proves only that the receipts go, and not that their steps must be decided again. So three [need the same evidence as a lone one](../420-a-roll-call-for-each-era.md) before they decide anything.
Without a reboot, the machine that led notices the loss with no witness. After one, a step is decided again only if over half of its stage's voters are back and saw nothing.

**With no leader, [all three must be back](two-of-three-wait-after-a-restart.md).** Two that answer cannot tell a fresh disk from one that has forgotten what it confirmed
together with the third. `TestAForcedOldDiskGoesOnFromWhatAMajorityHas` shows the receipts that are lost if they go on. Waiting is the price of allowing for one old disk.

## A second check

A model that wrote neither the code nor the proof has read both, after checkpoints came. It checked that a receipt on two disks of three is on none once both go back, and that the three are then as after a loss of power.
**The proof holds**, given that three coordinators must survive the loss of one. To wait longer for witnesses would make a second outcome rarer, and bring no receipt back. It is now [an assumption](../../docs/promises.md#what-all-of-them-assume).
