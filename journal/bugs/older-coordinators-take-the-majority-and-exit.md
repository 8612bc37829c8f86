# Older coordinators took the majority, and exited

**Found by** a model testing upgrades from outside.

**It showed** when a lone coordinator was resized to three, and the two new machines had the release before: the run stood for good.

**Cause.** A coordinator learnt that it was too old only once it had its vote.

**Fix.** The leader refuses to admit it.

**Test.** `TestACoordinatorThatIsTooOldForTheRunIsNotAdmitted`.

**Cost.** None.
