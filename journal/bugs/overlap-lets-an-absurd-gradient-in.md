# With overlap, a refused gradient still wrecked the model

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** One corrupt batch was refused as absurd. Two steps later the loss had gone from 0.8 to 38,000.

**Cause.** Its peer had looked ahead by that gradient, and kept what it computed on those weights. The spike shrank from step to step until it passed.

**Fix.** What was computed on a guess is dropped if that guess's gradient has not counted.

**Test.** Python: `test_what_was_computed_on_the_guess_of_a_refused_gradient_is_left_out`.

**Cost.** A peer that was merely late loses those batches too, as nothing has judged its gradient. `test_gathered_gradients_count_once_and_are_at_most_one_step_old` used to demand that they count, and now that they do not.
