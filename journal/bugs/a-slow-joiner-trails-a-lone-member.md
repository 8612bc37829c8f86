# A joiner on a very slow line trails a lone member for minutes

**Open.** Lost time

**Found by** the simulator: `swarmweave lab sim --story ties --target --seed 8003167 -v`.

**How it shows.** A joiner fetches about 22 kB/s, and a result takes it several seconds. After 100 s it has replayed 20 of 35 steps, and every second step has waited a deadline for it.

**Cause.** The lone member's checkpoints are not settled yet, so the joiner may not load them, and must replay every result. That is [by design](../../docs/checkpoints.md#limits). The waits are what lets it gain at all.

**To try.** Wait for no joiner that would get in sooner by the next settled checkpoint.

**Test**, expected to fail: `TestASlowJoinerBesideALoneMemberGetsIn`.
