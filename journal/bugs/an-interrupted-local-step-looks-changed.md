# An interrupted local step was taken for a change by hand

**Fixed.** CRASH

**Found by** a tester of the clients, on real processes.

**How it showed.** A script with `DiLoCo` caught Ctrl-C and went on. It got `WrongRecipe`, which came of [another fix](an-inner-rate-set-by-hand-counts.md), or after three times an error that its weights kept changing.

**Cause.** The weights and the inner settings were noted only at the end of a step.

**Fix.** A step that ends in an exception notes the settings. The next one takes the local steps back, and begins them anew from the run's weights and its place in the schedule.

**Tests.** Python: `test_interrupted_local_steps_are_taken_again`.

**Cost.** An interrupt costs the local steps since the last outer one, and the next batch.
