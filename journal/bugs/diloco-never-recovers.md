# With local steps, one NaN or one repeated step spoilt a peer for good

**Fixed.** CRASH

**Found by** the review of `394f3b0`.

No load mends the inner optimizer or its scheduler. A NaN stayed in its moments, and local steps that were taken again moved the schedule on again.

**The fix.** A local step whose gradient is not finite is left out, and an inner state that has overflowed starts anew. A scheduler that is ahead of the run
is taken back to its first state, and stepped to the run's place.

**Tests.** `test_one_bad_gradient_spoils_no_later_local_step`, `test_local_steps_that_are_taken_again_have_the_same_rates`. The reference in
`test_local_steps_match_a_plain_diloco_through_a_late_join_and_a_mishap` had the same fault, and now takes its schedule back too.

**Cost.** A norm in each local step. A repeated step replays the schedule, as a joiner does.

**Attacked** by somebody else: a NaN in one replica's weights within an update, in every mode and with overlap. It counted again, and all ended with one model.
