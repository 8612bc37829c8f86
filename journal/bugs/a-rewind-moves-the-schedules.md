# A rewind brought a mixture's rows and the batch's growth forward, or stopped the run

**Fixed.** WRONG

**Found** by a model running the ready trainer as an organiser would. N36.

**It showed** as a row that came 20 steps early, and a batch that grew at 5,400 tokens for 7,680. After a rewind across a new mixture, trainers refused its unchanged rows.

**Cause.** Rows and growth went by steps' numbers, which count given-up steps.

**Fix.** Each receipt has an intake, which a rewind takes back: [entry 1041](../1041-the-ledger-counts-the-data.md).

**Test.** `test_a_pipeline_follows_its_tokens_through_drawn_faults` and `TestSizesAndPlacesFollowWhatHasBeenTrainedOn`.

**Cost.** Some 30 bytes in a receipt, and 2 to 10 for each step of a pipeline's chronicle. In a pipeline that an older release began, rows still count aborted and given-up steps.
