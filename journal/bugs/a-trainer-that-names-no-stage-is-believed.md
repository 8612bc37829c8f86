# A trainer that named no stage had its values counted in another

**Fixed.** WRONG

**Found by** a model reading [the project's records](a-go-trainer-cannot-name-its-stage.md) (K35).

**How it showed.** If its peer was moved while it computed, its values counted in the new stage.

**Cause.** Only a hand-in that named a stage was bound to one.

**Fix.** Any other is bound to the stage that its trainer must know: the first that the peer has shown, or the last that a task or a `stale` reply has named. So the first hand-in after a move is `stale`. A restarted peer takes the stage from its disk.

**What lost.** To take a `status` as word of the move. A trainer may ask only for the step, after it has computed.

**Test.** `test_values_that_name_no_stage_do_not_count_in_another_unawares`.

**Cost.** A program whose values suit any stage must hand them in again after a move, as the lab's now do.

**What no fix can reach.** The peer reads a result back before it names the file. Damage after that is seen only by whoever reads it next, which is what `result_sum` is for.
