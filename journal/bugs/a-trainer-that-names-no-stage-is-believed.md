# A trainer that names no stage has its values counted in another

**Open.** WRONG

**Found by** a model reading [the project's records](a-go-trainer-cannot-name-its-stage.md) (K35).

**How it shows.** If its peer is moved while it computes, its values count in the new stage. One that skips `result_sum` applies a damaged result.

**Why it stays.** The peer could refuse the first such hand-in after a move. But values that suit any stage are handed in just so, as the lab's are, and those programs would fail at every move. The local API tells all others to name the stage, as the Python client does. That was judged by reading, and not built. No peer can make a trainer check a sum.

**Test.** `test_values_that_name_no_stage_do_not_count_in_another_unawares` is expected to fail.
