# New data began amid an epoch

**Fixed.** WRONG

**How it showed.** In the first pass over 340 new samples, 70 came twice and 70 never. In a pipeline it was 86 and 84 of 330.

**Found by** a model testing the ready trainer from outside.

**Cause.** The place in the stream was the run's, and each epoch has another order.

**Fix.** The ledger deals each named dataset its own places, from 0. A pipeline's places follow from its steps, so there data that is not the run's first has one order for all epochs. See [the options](../321-a-datasets-place.md).

**Test.** `test_each_dataset_has_whole_epochs_of_its_own`, `test_a_pipelines_first_pass_over_new_data_is_whole`.

**Cost.** A pipeline shuffles its later data only once. If it returns to earlier data, it does not go on where it left that.
