# An upgrade accused sound volunteers

**Fixed.** WRONG

**Found by** a model testing upgrades from outside.

**How it showed.** After an upgrade from `6bd6e28e` the run paused, and `status` said to revoke two sound volunteers.

**Cause.** Their older files lack the count `updates`, and metadata was compared as text. The count that stood in for it depended on which older file was loaded.

**Fix.** States of a step that an older release has decided are compared by their tensors alone. Its receipts say `inherited`, and after one the count is its step.

**Test.** `TestAnOlderReleasesFileIsJudgedByItsTensors`, `TestOnlyAnOlderReleasesStepIsComparedByItsTensors`. The count across an older abort has no test.
