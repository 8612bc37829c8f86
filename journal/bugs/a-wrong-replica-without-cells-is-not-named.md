# A wrong replica without microbatches was never named

**Fixed.** MINOR

**Found by** the suite, where `test_a_joiner_a_mishap_a_dead_archive_and_a_rewind_leave_one_model` once waited for ever for a drop.

**How it showed.** A pipeline's replica made a wrong update, and was dealt no cells in the next step. It stayed a member of weight 0, and reloaded by itself. No receipt called it `diverged`, so the organiser learnt nothing of its hardware.

**Cause.** Only the sketch of a hand-in was judged, and such a member hands nothing in.

**Fix.** Its vote is judged in that one's place.

**Test.** `TestAWrongUpdateCostsNoStepAndItsReplicaIsNamed`.
