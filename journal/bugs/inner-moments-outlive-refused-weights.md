# With local steps, the momentum of refused weights reached the run

**Fixed.** WRONG

**Found by** a reviewer of [an earlier fix](diloco-takes-loaded-weights.md).

A replica whose weights had gone wrong was refused, and loaded the run's state. But its inner optimizer kept the moments of the local steps that it had taken
meanwhile. Its next change, with a sound sketch, carried them into everybody's model: by 25 in a row that one process leaves at 0.

**The fix.** The inner optimizer starts anew, as a joiner's does, when a load follows a step that left the peer out, or mends a frozen tensor.
A load for rounding follows a step that counted, and keeps the moments. So does one for a change between local steps, which is found before it is stepped on.

**Test.** `test_momentum_from_local_steps_on_refused_weights_does_not_reach_the_run`. The reference in
`test_local_steps_match_a_plain_diloco_through_a_late_join_and_a_mishap` has the joiner, and nobody else, start anew just where a load follows a step whose receipt leaves him out.

**Cost.** A sound peer that is so late that it is given a state loses its moments too: nobody has compared its weights.

**Attacked** by somebody else: only by reading: a late hand-in, a reload before the hand-in, and other first weights. Nothing was found.

**The changed tests were checked** by somebody who did not write them: all that were altered in `python/tests` from `4ce75f1` to `99208065`. None is less strict, and no tolerance, deadline or seed has changed.

- `test_local_steps_match_a_plain_diloco_through_a_late_join_and_a_mishap` is stricter. It used to believe the joiner on when its inner optimizer was new, and now derives that from the receipts and the loads.
- The two tests of faults in `test_every_mode.py` keep their three faults and their checks, and add a reboot.
- `test_a_peer_that_is_moved_after_the_last_step_finishes` registers its hook before the wrapping, as a later one is now an error. The same peers wait in the same update.
- `test_the_organisers_weights_pass_their_check_in_a_model_of_another_type` still demands equal values, and has one more table. Only that has a NaN, which must be in the same place.
- The test of a revoked author only shares its patch with others, and one test is no longer expected to fail.
