# The archive copied nothing of a stage behind NAT

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

**How it showed.** A stage whose peers were all behind NAT trained well, with guests as its owners, but the archive got none of its results or states.

**Cause.** The census named only holders with an address to the archive, and only parting peers dialled it.

**Fix.** A peer that nothing can dial keeps a connection to each archive, and the census names it like any other. The archive still asks
those that it can dial first, and turns to the others when there are none, or after 1.5 s without a chunk.

**Tests.** `TestAnArchiveIsSentToAStageThatIsWhollyBehindNAT` and `TestAnArchiveCopiesAStageThatIsWhollyBehindNAT`.
The first proof passed in two runs of three. In the third the archive's copy was one step old, as it may be, and the stage waited for the organiser's word to roll back, which that proof never gives.

**Cost.** One idle connection to the archive from each such volunteer. If the archive cannot be dialled either, it still gets nothing of that stage, and `status` says that its port is closed.

**Attacked** by somebody else: with the archive also cut off for the last 2 s, and the organiser's word given when `status` asks for it, the proof held in three runs of three, and gave up only 3 or 4 steps.

The first proof was run once more on `11dfdf8`, and failed in the same way as before: the archive had step 49 of 50, and the stage waited for the organiser's word.
A small stage's commit now [waits for the archive](three-disks-can-be-one.md), and the proof passed as it was written, in two runs of two.
