# A joiner on a very slow line trails a lone member for minutes

**Open.** MINOR

**Found by** the simulator: `swarmweave lab sim --story ties --target --seed 8003167 -v`.

**How it shows.** A joiner fetches about 22 kB/s, and a result takes it several seconds. After 100 s it has replayed 20 of 35 steps, and every second step has waited a deadline for it.

**Cause.** The lone member's checkpoints are not settled yet, so the joiner may not load them, and must replay every result. That is [by design](../../docs/checkpoints.md#limits). The waits are what lets it gain at all.

A rate below 0.5 Mbit/s passes for chatter, so such a joiner is not told which deadline would do either.

**What failed.** [To wait for no joiner that lacks over one result](../366-a-respite-for-joiners.md). The stage did 114 steps in place of 35, but the joiner did not get in, and nor did fast ones that now do.
A pause between steps cannot help: its line needs longer for the results than the judge allows.

**Test**, expected to fail: `TestASlowJoinerBesideALoneMemberGetsIn`.
