# A `GradScaler` never left a guess that overflowed

**Fixed.** HANG

**Found by** a model testing the connectors from outside.

The run refused one absurd gradient, but the peer's guess had taken it. Every later batch overflowed, so the scaler never called `step`, and only that ended a guess. The peer was at step 11 after 2,000 batches.

**The fix.** Such a batch now reaches the wrapper ([the design](../342-overflows-on-a-guess.md)). `Optimizer` finishes the step that is under way. `DiLoCo` starts its local steps anew after eight in a row.

**Test.** `test_a_scaler_gets_away_from_weights_on_which_all_batches_overflow`.

**Cost.** With a scaler, one more look at the gradients. An overflow waits for the round.
