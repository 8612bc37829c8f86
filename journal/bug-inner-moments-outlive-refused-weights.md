# With local steps, the momentum of refused weights reached the run

**Fixed.** WRONG

**Found by** a reviewer of [an earlier fix](bug-diloco-takes-loaded-weights.md).

A replica whose weights had gone wrong was refused, and loaded the run's state. But its inner optimizer kept the moments of the local steps that it had taken
meanwhile. Its next change, with a sound sketch, carried them into everybody's model: by 25 in a row that one process leaves at 0.

**The fix.** The inner optimizer starts anew, as a joiner's does, when a load follows a step that left the peer out, or mends a frozen tensor.
A load for rounding follows a step that counted, and keeps the moments. So does one for a change between local steps, which is found before it is stepped on.

**Test.** `test_momentum_from_local_steps_on_refused_weights_does_not_reach_the_run`. The reference in
`test_local_steps_match_a_plain_diloco_through_a_late_join_and_a_mishap` has the joiner, and nobody else, start anew just where a load follows a step whose receipt leaves him out.

**Cost.** A sound peer that is so late that it is given a state loses its moments too: nobody has compared its weights.

**Attacked** by somebody else: only by reading: a late hand-in, a reload before the hand-in, and other first weights. Nothing was found.
