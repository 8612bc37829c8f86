# What an optimizer kept for no weight was not saved

**Fixed.** WRONG

**Found by** a review of the Python client. A test then showed it.

**How it showed.** An optimizer counts its steps in its state, as MADGRAD does, or beside it in its `state_dict`. The first kind failed at the wrapping. With the second, a joiner began that count anew, and so took other updates than the rest.

**Cause.** A state had only the groups, and the entries of each weight.

**Fix.** All the rest of a `state_dict` is saved and loaded too, and begins anew with first weights. A `state_dict` without torch's two keys is declined at the wrapping, and so is a weight that is listed twice, of which kernels make different things.

**Tests.** Python: `test_what_an_optimizer_keeps_for_no_weight_is_saved_and_begins_anew_with_first_weights` and `test_a_weight_that_is_listed_twice_and_a_state_of_another_form_are_declined`.

**Cost.** The states of such optimizers have one more entry, `rest`, in their metadata. Those of torch's classes are as before.
