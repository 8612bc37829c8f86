# A fast joiner trails three slow members for minutes

**Not seen since the new step.** MINOR

`resting` has since had every joiner in on time in three runs of three. In the simulator they get in beside three and beside five members whose uplinks take 1 to 5 s for a result. No change is known to be the fix.

**Found by** the audit's `resting`, in two runs of three.

**How it shows.** A pipeline with overlap loses a stage's workers, and three peers on 1.5 Mbit/s take over. Every step commits. A fast peer that the plan moves there gets a result every 10 s, while a step comes every 5.5 s. Once it got in only after 128 s, when a fault had made a step abort. Steps then took under a second.

**Cause.** Rounds and microbatches fill the members' uplinks. Only [a respite](../366-a-respite-for-joiners.md) would free them, and a stage of three or more gives none, as it does not need the joiner to be safe.
Nor does a round wait for it, as with overlap the microbatches are over by then. So its drop promises a wait that does not come.

**Not tried.** A respite in any stage. In a large run somebody is always joining, and each could then stop the whole pipeline. `starvesJoiners` would not confine that to this case: by its estimate these three have room. A respite only for a joiner whose uplink exceeds all the members' together might.

**Test.** None shows it. In `TestFastJoinersBesideThreeSlowMembersGetInAsSoon` the joiners took 246 s, but only as the simulator's peer did not have parcels yield to fetches, as a real one does.
On [the real core](../520-one-core-for-the-peer.md) they take under 90 s. So the audit's case may have another cause.
