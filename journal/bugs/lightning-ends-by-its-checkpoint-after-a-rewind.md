# After a rewind, Lightning ended by its own checkpoint's count

**Fixed.** WRONG

**Found by** a model testing the frameworks from outside.

`fit` returned at once with `global_step` 28 and a model of 16 updates. Lightning compares the restored count with `max_steps` before `on_train_start`, where the callback first set it.

**The fix.** The run's count is put into the loaded checkpoint before its loops are restored.

**Test.** `test_lightning_goes_on_from_a_checkpoint_that_is_ahead_of_the_run`.

**Cost.** None.
