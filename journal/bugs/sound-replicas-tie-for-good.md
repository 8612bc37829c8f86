# Two sound replicas that round differently were tied for good

**Fixed.** HANG

**Found by** a tester of ties and states, on real processes.

**How it showed.** One replica came back after 40 steps and was let in. Two steps later, before either had reloaded, the other was killed. It came back after 12 more, they tied, and every later step aborted.

**Cause.** The slack in a tie counted only the steps since the last agreed state, as if both began there with the same bytes. But each recomputes from its own, and those had only been within the slack of that time.

**Fix.** A receipt records by how many tolerances the replicas differed when they last agreed, and a tie's slack is wider by that much, up to the same 8.

**Test.** `TestATieAllowsForHowFarApartTheReplicasWereWhenTheyLastAgreed`.

**Cost.** Protocol and ledger: `Receipt.spread`. Among unlike machines, a fault that survives recomputing can be that much larger and still pass for rounding. Nothing changes for replicas that were equal.

**The option that lost.** All parties could recompute from the one agreed state on offer. But a key could then cause a tie, and have a sound member load its bytes.
