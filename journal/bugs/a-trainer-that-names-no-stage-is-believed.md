# A trainer that names no stage has its values counted in another

**Open.** WRONG

**Found by** a model reading [the project's records](a-go-trainer-cannot-name-its-stage.md) (K35).

**How it shows.** If its peer is moved while it computes, its values count in the new stage. One that skips `result_sum` applies a damaged result.

**Not tried yet.** Refuse the first hand-in without a stage after a move.

**Test.** None.
