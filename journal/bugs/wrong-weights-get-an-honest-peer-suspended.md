# A replica whose weights had gone wrong was suspended, and never told to reload

**Fixed.** HANG

**Found by** the suite, once [absurd gradients had become alarms](../335-a-gradient-counts-whole.md).

**How it showed.** After one mishap of 1e6, an honest peer was left out as absurd four times, and then suspended.

**Cause.** The norms are screened before the sketches are counted, and only a drop as `diverged` makes a replica reload. In the release it went on for as long as its gradients stayed absurd.

**Fix.** A hand-in that was left out for its values, and whose sketch loses the vote, is dropped as diverged, with no alarm.

**Test.** `test_momentum_from_local_steps_on_refused_weights_does_not_reach_the_run`, which is unchanged.

**Cost.** A hostile key escapes its alarm by a false sketch, though its gradient then never counts.
