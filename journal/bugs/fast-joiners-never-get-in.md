# Fast joiners never get in beside a pipeline's lone slow member

**Fixed.** HANG

**Found by** the audit's trial `spares` (K74), which was then given a longer deadline (W18), and still failed.

**How it showed.** Two fast peers restarted beside a member on 1 Mbit/s, and replayed for 8 minutes.

**Cause.** That link gave each joiner less than the steps added, even if every round waited a deadline.

**Fix.** The pipeline [pauses between two steps](../366-a-respite-for-joiners.md) until they are level. `spares` has its first deadline again, and all its peers got back in, in four runs of four. Three of those failed for [late rounds](rounds-end-late-without-a-fault.md).

**Tests.** `TestFastJoinersBesideALoneSlowMemberGetIn`, and `TestAJoinerThatNeverGainsStopsNoPipeline` for the bounds.

**Cost.** The pause, of ten deadlines at most.
