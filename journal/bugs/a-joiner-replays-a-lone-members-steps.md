# A joiner beside a lone member replays all its unsettled steps

**Fixed** as far as it was a fault. The replay itself is the cost of [invariant 5](../../docs/checkpoints.md#invariants), and is among [the limits](../../docs/checkpoints.md#limits).

**Found by** the simulator: `hangs` 9410492005, with a target. On `6bd6e28e` that seed failed too, as [the peer waited for a dead replica](a-newcomer-waits-for-a-dead-lone-replica.md).

**How it shows.** A peer is moved beside a stage's only member. It may load only the last settled checkpoint, here that of step 0, and needs the 21 results since, over a line that brings one in 3 s.
It is still not in 90 s after the last fault. The lone member trains on meanwhile, and nothing is lost.

**Fix.** It had replayed for a minute in another stage, whose steps had begun to wait for it, when the planner moved it. A peer is no longer moved in mid-replay.

**Why the replay stays.** The replay is the second computation that checks the lone member. To load that one's file would be to take its word. An archive that runs the script settles every checkpoint at once.

**Left to try.** The planner could price that replay, and move a peer with a faster line.

**Test.** `TestAPeerThatIsMovedBesideALoneReplicaMissesTwoStepsAtMost`.
