# A trainer that named no stage had its values counted in another

**Fixed.** WRONG. [A move around the first step](a-first-move-goes-unnoticed.md) took a second fix, and [a rule](../580-a-trainer-says-what-it-has.md) has since replaced both, with their tests.

**Found by** a model reading [the project's records](a-go-trainer-cannot-name-its-stage.md) (K35).

**How it showed.** If its peer was moved while it computed, its values counted in the new stage.

**Cause.** Only a hand-in that named a stage was bound to one.

**Fix.** Any other is bound to the stage that its trainer must know: the one that the peer showed as it began, or the last that a task or a `stale` reply has named. So the first hand-in after a move is `stale`. A restarted peer takes the stage from its disk.

**What lost.** To take every `status` as word of a move. A trainer may ask only for the step, after it has computed.
To take only the first was built, and refused 12 of the 24 first hand-ins of `scenarios/stages.yaml`, as a run's first plans move its peers about.

**Test.** `test_values_that_name_no_stage_do_not_count_in_another_unawares`, `TestAStatusIsWordOfAMoveOnlyBeforeTheFirstStepIsOver`.

**Cost.** A program whose values suit any stage must hand them in again after a move, as the lab's now do.

**What no fix can reach.** In step 1, a trainer that was shown its new stage and ignores it sends the same messages as one that has waited for its place.
The peer reads a result back before it names the file. Damage after that is seen only by whoever reads it next, which is what `result_sum` is for.
