# A script that changed its model after training skipped the last replay

**Fixed.** PROMISE

**Found by** a model reading the code.

**How it showed.** A lone script ended with `model.half()`, a load of its best weights, or a move. Its last steps were then computed only once, as `export` said. The export was still the last step's.

**Cause.** A trainer said `last` only if its model was as the last update had left it.

**Fix.** It puts the script's model in a file, catches up as a new trainer would, replays, and puts the model back. Only a model with other tensors, or an optimizer with other hooks, can do no replay.
At first a cast under `inference_mode` then crashed `close`, as a model testing the fix found. Such tensors cannot be written, and count as others. Any failure of torch's leaves the checkpoint to others.

**Tests.** `test_a_lone_script_that_changes_its_model_afterwards_computes_its_last_step_twice_too`, `test_one_that_cannot_replay_keeps_its_model_and_closes`.

**Cost.** One or two more loads as such a script ends, and only if a checkpoint needs it.
