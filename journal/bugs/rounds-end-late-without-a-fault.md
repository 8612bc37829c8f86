# Rounds end late beside slow joiners, and on an overloaded machine

**Open.** PROMISE

**Found by** a model reading [the project's records](../266-checking-the-poll.md) (K88, K89).

**How it shows.** One took 9.0 s for a deadline of 6, and some 17.5 s for a hard end of 14.

**What is fixed.** The audit's `spares` and `slow-joiners` had two causes, which a log of every flow showed.
- Below 4.4 Mbit/s, connections take equal turns whatever their rates. So a member with two fetchers gave them two thirds of its uplink, not 15%. They now get only what the round's waiting flows leave (`TestFetchersOfADrippingUplinkGetWhatTheRoundLeaves`). A joiner fetches more slowly for it.
- At the deadline, that member passed for punctual by the estimate of its link, and its sound owner lost its slices. [Blame now goes by the parts that have arrived](../381-who-is-waited-for.md) (`TestSendersThatAreJustTooSlowCostTheirOnlyOwnerNoSlices`).

**What is left.** Two senders that have served other owners, and then stall on the same one, cost it its slices. An owner whose disk has stalled gives the same reports, so either answer is wrong in one case. This one drops nobody.
The audit's `spares` still showed that choice once in three runs. Two members on 1 Mbit/s had a joiner beside them, and the only owner lacked the other's parts at the deadline. Its slices moved to that other, and the round took 9.1 s. To drop it would have aborted the pipeline's step.
Rounds past the hard end on an overloaded machine were not traced.

**Test.** `TestTwoSlowSendersCostNoSoundOwnerItsSlices` is expected to fail.
