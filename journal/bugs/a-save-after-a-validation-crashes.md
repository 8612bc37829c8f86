# Lightning could not save a checkpoint after `validate`

**Fixed.** CRASH

**Found by** a model testing the connectors from outside.

**Cause.** The reader of streams asked about loaders that Lightning had let go.

**Fix.** It asks as the fit begins.

**Test.** `test_a_checkpoint_can_be_saved_after_a_validation`.
