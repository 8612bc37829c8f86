# A newer trainer hung on an older coordinator

**Fixed.** HANG

**Found by** a model testing upgrades from outside.

**How it showed.** A stage whose volunteers had 0.4.0 before the coordinator did no work.

**Cause.** The peer took `Unimplemented` from `Compare` for an outage.

**Fix.** The trainer is told that it is unjudged, works, and asks again after 400 microbatches.

**Test.** `TestOnlyACoordinatorWithoutAJuryLeavesATrainerUnjudged` and `test_a_trainer_works_under_a_coordinator_that_has_no_jury`.

**Cost.** Nothing is compared until the coordinators are upgraded.
