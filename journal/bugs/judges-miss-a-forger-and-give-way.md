# The simulator had no key that lies about states, and its judge still gave way

**Fixed.** TEST

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**Added.** The story `lies`, which found [three holes](a-stranger-is-first-with-a-state.md). A hung disk now holds up saves too. `scripts/checks/sweep` tells 90,000 fresh seeds.

**Tightened.**
- A story plays on after wrong weights are copied, and they must be marked as one replica's word. That found [a tie without end](an-abandoned-copy-ties-for-ever.md).
- A copy behind NAT, or in a trainer's memory, excuses no missing result and no stall. When all stages end with one step, the archive must offer that model.

**Restored** to what 394f3b0 demanded.
- Nobody is recruited for a pipeline. The first peer of each stage stays, also behind NAT, as in every other story.
- A pipeline's rollback is held against every later step that all stages can make, from disks and trainers, whatever stall the organiser was told of.
- `-plant` tells 20,000 seeds again. Two bugs that need a hundred steps are planted in a story that always has them, `long`.

**Planted bugs.** Four were no longer caught. Three had got a second guard, which is now taken out with the first. For the fourth the judge sees that each receipt repeats the rollbacks.

Of the search's 43, 42 were found again. The one that needs mirrors and two faults was cut off after six minutes.

**Changed, as the judge was wrong.** A lone owner behind which all others are in NAT gets an uplink that can carry the results, as in `guests` (`disks` 90420025 with a target needed more than its limit).
With a target, a short step's deadline runs from when the inspection began, as in the peer. A replica that recomputes what it had copied may miss the step after its refusal.
A wrong save is a late vote, and so explains a tie, against any lone replica's word and across aborts: that word may overrule nobody (`ties` 91220186 and 91220293, with a target and large states).

**Still excused.** Drops and aborts in storms. A wrong state that is marked, even where a joiner could have recomputed the true one from other disks. A vote in a leader's last second.
A stall whose only copy nothing vouches for. The end of a stage without peers, or of a story without saves. A lone member's garbled report.

**Tests.** `TestLieSeeds`, `TestLongSeeds`, and with `-plant` `TestPlantedLieBugs` and `TestPlantedLongBugs`.
