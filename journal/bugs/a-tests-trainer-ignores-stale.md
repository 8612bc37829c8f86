# A test's trainer did not hand in again after `stale`

**Fixed.** FLAKY

**Found by** a run of the suite: `TestOneMembersForgeryReachesNeitherAJoinerNorTheExport` never saw an export of its last step. Nothing forged was exported, or given to anybody.

**Cause.** An honest member that is paired with the forger comes into doubt, and must replay. If that news came between its catching up and its hand-in, the hand-in was refused as `stale`, as documented.
The test's `train` then only waited for the others, and they for that member, until the deadline of 120 s. No trainer saved meanwhile, so the registrar passed the absent key over for minutes. It paired the other two again and again, until the trainers ended.

**Fix.** The test's trainers catch up and hand in again, as [the documented loop](../../docs/local-api.md) does.

**Test.** With a pause of 1.5 s put into that window, the old helper stalled for the deadline, and the new one passed three runs of three in under 30 s each.

**Noticed.** A disagreement does not bring back a key that was passed over. So beside a forger, an honest trainer that hangs for two minutes can leave a short run without a checkpoint.
