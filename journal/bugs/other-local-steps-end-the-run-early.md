# An edition with more local steps ended the run early

**Fixed.** WRONG

**Found by** a model testing editions from outside.

At step 105 of 400, `local_steps` went from 5 to 20. `fit` returned at once, with `global_step` 420. `DiLoCo` multiplied all outer steps by the present number.

**The fix.** A recipe's reply says what each changed setting was, and the state keeps the difference that earlier editions make. The count is rounded down to whole outer steps, so that all peers end with one model.

**Test.** `test_other_local_steps_count_only_from_their_edition_on`.

**Cost.** One more field in that reply, and a note in the states after such a change. The run may take less than one outer step's local steps too many.
