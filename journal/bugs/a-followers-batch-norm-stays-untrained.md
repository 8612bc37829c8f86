# A trainer that only followed the run evaluated with untrained statistics

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** A script handed in a weight of 0 in every step, and evaluated its model. It had the run's weights, and a loss of 7.1 where the run's model had 0.009.

**Cause.** [The estimate of the members' statistics](idle-peers-statistics-are-taken.md) went into saved states, but into the model only at the peer's next batch.

**Fix.** After a `step` that leaves it over 8 steps behind, a layer gets the estimate if that step's weight was 0, or if its last hand-in had moved the layer.
If it then computes and does not move, it is frozen, and gets its own values back.

**Tests.** Python: `test_and_has_them_in_its_own_model_to_evaluate_with`.

**Cost.** A liar can mislead what a follower evaluates.
A pipeline's `Stage` and home-made layers [are as before](a-follower-evaluates-with-stale-statistics.md).

**What failed.** At first a liar could also [taint a follower's next gradient](a-liar-taints-a-followers-first-gradient.md).
