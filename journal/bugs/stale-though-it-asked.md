# A trainer that had asked for its stage was told `Stale`

**Fixed.** PROMISE

**Found by** a tester of the clients, on real processes. It came with the fix that ties values to their stage.

**How it showed.** A loop asked `peer.placed()` before each step and computed for that stage. After a move, `average` still raised `Stale`. No average was wrong.

**Cause.** The client noted a new stage only after it had raised that.

**Fix.** It also notes the one that `placed` has told the script, unless an average is under way.

**Test.** Python: `test_a_trainer_that_has_asked_for_its_new_stage_is_not_told_that_it_is_stale`.

**Cost.** A script that calls `placed` must compute for the stage that it is told; to look only, there is `status`. A move after the call still raises `Stale`.
