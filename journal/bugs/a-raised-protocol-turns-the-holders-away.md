# A raised protocol turned away the only machines with the weights

**Fixed.** HANG

**Found by** a model upgrading from 0.3.0 machine by machine.

**How it showed.** Nine newcomers had seats before they had the weights, so nine in ten spoke the new protocol, and the one veteran exited. One newcomer did the same to three volunteers that had paused for the day.

**Cause.** Only the plan's peers were counted.

**Fix.** Nine in ten of the members of each stage's last committed step must speak it too, and one that is away does not. So a run whose last members never return is raised only after others have made a step.

**Test.** `TestTheLevelWaitsForThoseWhoHaveTheWeights`.
