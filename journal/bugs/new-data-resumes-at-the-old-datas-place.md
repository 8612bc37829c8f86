# Lightning skipped the start of a new dataset

**Fixed.** WRONG

**Found by** a model testing the connectors from outside.

**How it showed.** A script with a loader that has a `state_dict` resumed from its checkpoint, with other data under another `dataset_name`. It skipped as many samples as it had read of the old data. A machine's second trainer got the first one's state in the same way.

**Cause.** The checkpoint's owner was compared only for the bookmark. Lightning had given the loaders their states by then.

**Fix.** Another stream's place and states are taken out of the checkpoint as it is loaded.

**Test.** `test_a_loader_is_not_given_the_state_of_another_stream`.

**Cost.** None.
