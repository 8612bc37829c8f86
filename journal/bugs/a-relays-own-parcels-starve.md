# A relay's own parcels starve

**Found by** the simulator's swarm behind one slow relay, when [another rule for shedding](../1121-who-ends-first.md) left that relay some cells.

**How it showed.** The relay's own gradients stood for 18 s, and it was fenced as stalled, up to three times in a step.

**Cause.** Whatever a peer relayed went before all its own parcels.

**Fix.** Its own parcels have as many turns as one pair for which it relays.

**Tests.** `TestARelaysOwnParcelsTakeTurnsWithThoseOfOthers`, and `TestSlowLinksCostTimeButNoStepOrMicrobatch`.

**Cost.** On a full uplink, the pairs have that much less.
