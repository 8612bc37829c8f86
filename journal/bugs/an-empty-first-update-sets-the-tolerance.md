# A first update without gradients set the sketches' tolerance for good

**Fixed.** SECURITY, HANG

**Found by** a reviewer of [the zeros that stand in for a refused average](a-lone-liar-stores-nans.md), by reading.

**How it showed.** Muon stores float32 but computes in bfloat16, so its replicas need the coarse tolerance. If step 1 was zeros, or left the matrices out, the run kept float32's.
Honest machines that round differently were then refused in every later step, also once the liar of step 1 was revoked.

**Cause.** The types of the run's first update were taken for those of all.

**Fix.** They are noted in each update that is the first for some weight, as the optimizer's state shows. One without gradients says nothing.

**Tests.** Python: `test_a_first_update_that_leaves_weights_out_does_not_set_the_tolerance_for_them`, and for zeros in each mode `test_zeros_in_place_of_an_average_move_no_weight_of_a_member_or_a_joiner`.

**Cost.** An optimizer that keeps a state for only some of its weights has the types of every update noted: some microseconds for each call into torch.
