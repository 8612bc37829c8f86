# A replica that hands in alone is believed

**Open.** WRONG

**How it shows.** While the sound replicas are away, a faulty one's gradients count.

**What was mended.** [Its word is marked, overrules nobody, and is taken back by a tie](bug-a-mishap-ties-for-ever.md). Those who return or join soon recompute the true weights, and those win.

**What is left.** The averages that were committed meanwhile stay. After 32 steps (16 for a joiner), or if the results are gone, its state is copied, and then counts as agreed.
With large states that is after two steps. A follower is still heard only by its saves.

**Why.** In a stage of one nothing can check it. Waiting for a second replica would stop every such stage, and every stage of two whenever a volunteer sleeps.
On a longer recomputation, rounding adds up to ties, as the simulator shows from 40 steps on.

So is the survivor of a tie, if it cannot recompute and the organiser has revoked the sound side for being gone (`lab sim --story ties --seed 3300201 --target`, and 3302416 without).
And so is the last of a stage to leave, whose state the archive takes on its word (`--story archive --seed 3302948 --heavy`).
In `--story archive --seed 3500003 --heavy` a lone replica hands in on true weights as it loses power, and again on wrong ones, which count. Why its first vote is not held against it was not traced.

**Tried.** Electing no lone vote while another peer is placed in the stage. In 200 `ties` stories it left no wrong replica unopposed, where 3 were, but 38 of them refused a sound one and aborted its step.
And it lasts only until the next plan drops the absent.

**Test.** `TestNoGradientCountsOnWeightsThatNoSecondReplicaHasBorneOut`.

The simulator excuses only that replica's own saves, until its weights have been elected, loaded or archived.
