# A lone coordinator cannot tell that its log has lost its end

**Fixed** under default settings. LOSS. A production run has one coordinator only by [the organiser's choice](../540-a-runs-terms.md), and then [waits for its archives](../541-the-archive-is-a-witness.md), which are told each step as it is stored.

**Found by** a model reading [the project's records](../40-a-ledger-that-rots.md) (K2).

**How it shows.** A disk that drops its last synced writes leaves a log that looks whole. That is an image of a moment before, so [the rules for those](lone-old-disk-carries-on.md) hold.
Without a reboot, the coordinator's notes in memory show the loss. After one, it decides nothing until over half of each stage's voters have testified. Steps are decided again only if none of those saw them.

**No fix is possible** for the rest. In one run the coordinator dies just before it writes a receipt. In another it writes it, tells one member, and loses the write. If that member stays away, every other disk and message is the same in both.
To wait for every member would stop the first run whenever a volunteer has left for good.

That holds for this protocol, in which one member's knowledge confirms a step. If a trainer got its result only once over half of the voters had synced the receipt, every roll call would meet one of them, and stop the run.
That needs a new message and a round trip in each step, and was not built. It would show the loss, and not undo it.

A second file on the same disk is no witness either, as a disk that drops synced writes drops that one's too.

**Tests.** `TestAYoungImageWaitsForMostOfEachStage`, `TestOldImagesWaitForTheArchiveAndItShowsThemUp`.
